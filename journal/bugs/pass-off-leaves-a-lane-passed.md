# pass-off-leaves-a-lane-passed

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After an answered `group pass --off`, the children of a lane that was passed earlier still come before it, with no fault.

- **Promise:** B11, N18, N3. failing-messages.md says that passing stays on "until you repeat it with `--off`".
- **Trigger:** a lane with a stuck message splits while the group passes. Passing is turned off. Only 5 s later do the children get their first messages.
- **Effect:** the command says "ledger now finishes each lane before it reads the children", and `describe` says `strict`. Yet 20 of 20 are handled while the parent is unfinished.
- **Runs:** 2 of 2 on e6ee4ec8. It also shows on a5a6928b (1 of 1).
- **Control** (off before the split): 0 of 20.

## Cause

By reading: only `ParentGate.passIfStuck` looks at the setting. `Cursor.passed` stays, and `ParentGate.settle` and `LaneDelivery.maySend` go by the cursors alone.
It is not [pass-off-is-not-awaited](pass-off-is-not-awaited.md): every log has the new setting.

## Fix

A lane that has holds sends nothing while its log's catalog says that the group does not pass (`PassedParents`). That alone would stop only the child with the stuck position. So in a strict group each child now holds all of the parent's unfinished ranges, even those outside its own, and hands them on when it is passed in turn.
Health and `BraidStuckMessageHoldsChildren` say again that the stuck message holds up the children.

## Cost

Holds outside a lane's range need format 5, and a lane that was released earlier has none. They delay the lane's merges, but not its splits. When it is sealed, its children wait for one more commit, the `Pass`. What a worker had been sent before `--off` is still handled.

## Test

`PassTest.turnedOffItWaitsForALaneThatWasPassed`, and [its script](../../testing/repro/groups/pass-off-leaves-a-lane-passed.sh).
