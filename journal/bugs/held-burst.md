# held-burst

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

One key's small batch delays its producer's other keys.

## Cause

In an idle cluster one merchant sends a batch of a few hundred messages at once, and the ledger takes 3 ms for each. The same producer goes on sending for other merchants in that lane.

`FloodDetector` suspects the key for as long as the batch takes to handle, but never confirms one burst, so no split ends the suspicion. `SealPlanner.isHoldingBack` holds a suspect's appends all the same, and they are saved at the pace of one worker. `Intake` holds everything else that this producer sends to the lane behind them (`heldProducers`).

## Fix

Once another key has waited 20 ms behind a key that is suspected but not confirmed, and no seal is under way, all that is held is admitted.

At first this was asked only if the workers had no room. Workers that keep up have room at every step, for a few messages, so the other key still waited up to 70 ms, on 7 seeds of 20. It is now asked first, and the longest wait on 40 seeds is 32 ms.

## Cost

The burst then lies in the lane ahead of its lane-mates, whose delivery may wait for it, as in a topic that does not split.

## Test

`HeldBurstTest`.
