# recreated-group-stops-the-tracker

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** H14, H16, H17.
- **Trigger:** while the mirror is down, a group is deleted and made again with another dead-letter topic and `--attempts`.
- **Effect:** no group's progress is mirrored any more, while `mirror status` says 0.0 s behind. A switch ends with `has another dead-letter topic already`. After a promotion, another group that had kept up gets 5,000 of 5,000 again.
- **Runs:** 2 of 2. **Control** (mirror up): none again.
- **Cause:** the broker's `RoleDecisions.java:91` takes the new group for a seek, which keeps the old policy. `Settings.java:64` then throws in every round, before `Tracker.java:88` commits.
- **Fix:** delete a follower whose dead-letter topic differs from its source's, and let one failed change stop no other.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/recreated-group-stops-the-tracker).
