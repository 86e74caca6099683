# pass-off-is-not-awaited

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Wrong answer. **Promises:** B11, N18, N3.
- **Trigger:** two nodes of five are cut off from the controller's three, and `group pass --off` is answered. Only then is a failing message sent to a lane that they lead, and the lane split.
- **Effect:** the command says `g now finishes each lane before it reads the children`. Then 20 of the children's 20 messages are handled ahead of the parent's last.
- **Runs:** 2 of 2. **Control:** with the command before the cut, 0 of 20.
- **Cause:** `HeldAnswers.java:69` does not hold this answer, and `GroupLane.java:64` goes by the node's own copy of the metadata.
- **Fix:** answer once the topic's logs have adopted it, as for a longer retention.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/record/pass-off-is-not-awaited).
