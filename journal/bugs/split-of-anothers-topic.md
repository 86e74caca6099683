# split-of-anothers-topic

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** two principals administer `team-*`, each with a quota of 20 lanes. One creates a topic, and the other runs `lane split`.
- **Effect:** 8 of 8 splits are allowed, and the topic has 72 lanes. 2 runs of 2. **Control:** the creator is refused at 16.
- **Cause:** the split is judged by the caller's room, but its lanes count for the topic's owner (`LaneRoom.java:52`, `Tenant.java:99`).
- **Fix to try:** judge it by the owner's room too.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/split-of-anothers-topic).
