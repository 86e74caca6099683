# named-producer-joins-a-lost-lane

- Status: fixed
- Class: Stops
- Found by: a scripted test, once its lanes were placed differently

## How it showed

After a rollback, a named producer's send was redirected to the same lane for ever.

## Cause

Its map had one ID for a new lane and for a lost one beside it, so it claimed too wide a range. The leader corrected only the starting lane that had the send's position.

## Fix

The leader names the lanes at the end of that range which is wrong.

## Cost

None.

## Test

`ClientOfALostHistoryTest.soDoesANamedProducer`.
