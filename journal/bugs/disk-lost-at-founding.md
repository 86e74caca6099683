# disk-lost-at-founding

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A founder waits for the destroyed one.

## Cause

A founder takes no part until both others have testified, like any replica that starts. If one is destroyed first, the other two wait for it. The controller founds any other log afresh, but its own founders are fixed by the seeds. Starting the lost founder again, empty and under its own ID, ends the wait.

The second round of the inquiry ([readmitted-disk](readmitted-disk.md)) has made that moment a few milliseconds longer. In them, two founders of any log may also elect a leader while the third has yet to hear from one of them.

## Fix

None yet. It is [restart-beside-an-outage](restart-beside-an-outage.md) at a log's first start. A first election that waited until all three founders had joined would let the controller found any of its logs afresh; its own would still need the founder back.

## Cost

None yet.

## Test

`SlowFoundingTest.aClusterIsFoundedThoughAFounderIsDestroyedMeanwhile`, marked.
