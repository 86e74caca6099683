# client-reaches-the-original

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** the same restore. Producers and workers with only the copy's seeds start along with it.
- **Effect:** some work with the original for good. At worst the copy's workers took all 500 of the original's unread messages, and its own worker got none; and of 200 messages that were acknowledged to the copy's producers, the copy had from 0 to 190. It showed in 4 restores of 11, so the script restores up to eight times.
- **Control:** started once the copy is healthy, all work with the copy.
- **Cause:** the same. A first map that no majority confirms within 1 s is redirected (`Operations.java:57-60`), and the client takes its cluster from the map that comes back.
- **Fix to try:** the same.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/client-reaches-the-original).
