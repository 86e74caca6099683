# first-sends-count-as-resends

- Status: fixed
- Class: Wrong answers
- Found by: a model, by reading

## How it showed

In the simulator, 1,000 sends waited out a cut behind one that was in doubt. `Producer.Stats.resends` then gave 1,004.

## Cause

It counted the flag that keeps a held-up send out of a lane's heat.

## Fix

It counts only a send that has left before.

## Cost

None.

## Test

`ResendCountTest`.
