# refill-chases-its-leader

- Status: fixed
- Class: Stops
- Found by: `GuardsTest.aReplacementNeverHasTwoVoters`, once other changes had moved its timing

## How it showed

On a busy log, a new replica was refilled again and again, and never caught up. At c79de7e that lasted over 3 s in 8 of 12 seeds. It needs a leader that forgets entries within a fraction of a second, as with the small limits of tests.

## Cause

After a refill the replica said nothing, and its leader, having had no answer, asked again only after a pause of 150 ms. By then it had forgotten the entries that followed the refill.

## Fix

A replica that rejoins after a refill tells its leader at once where its log ends (`OwnProgress.onJoined`).

## Cost

None.

## Test

`BusyRefillTest`.
