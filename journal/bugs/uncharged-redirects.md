# uncharged-redirects

- Status: fixed
- Class: Delays
- Found by: a tester, who once saw another topic wait 9 s

## How it showed

Of 5,000 sends of a split key to its sealed lane, 4,940 were refused outside their principal's turn. Such a refusal is far dearer than its send, so one principal could take the loop from the others. The test shows who is charged; the wait was not measured again.

## Cause

`Redirects` paces those refusals by a timer, and a timer's work is charged to nobody.

## Fix

The timer only chooses whose turn it is. The refusal is made in the principal's own queue (`Client.runInTurn`), also for a relayed client, so a flood of them slows and then pauses its own sockets.

## Cost

With credentials, a paced refusal waits for one more turn of its principal's queue.

## Test

`PacedRefusalsTest`.
