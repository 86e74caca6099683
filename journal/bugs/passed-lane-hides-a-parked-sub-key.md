# passed-lane-hides-a-parked-sub-key

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** O8, N41, N3.
- **Trigger:** two lanes merge while a group is behind in one and stuck in the other. The operator follows the guide: `group pass`, then `group dead-letter`.
- **Effect:** 30 s later, and by reading until the other parent is drained, `describe` lists no parked sub-key, and `release` answers "has not parked that sub-key", as it does when a release is over.
- **Runs:** 2 of 2. **Control** (no `pass`): listed, released and replayed.
- **Cause:** a passed lane stops listing a sub-key once a child *may* have it (`DeadLetters.java:208`), but the child asks about its holds only once it is released (`ParentGate.java:64`).
- **Fix:** commit a passed parent's holds early, and ask about them while other parents are awaited. List the sub-key in the parent until the child has it.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/passed-lane-hides-a-parked-sub-key.sh).
