# limited-dead-letters-stop-a-restore

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

`archive restore --as` fails if a group's dead-letter topic has been given a retention.

It breaks N69 and H6. `topic alter dead --retention 90d` is accepted. A restore beside the original then ends with 1: "topic dead could drop dead letters before they are released". It advises naming a new topic, for which a restore has no option. The other advice changes the live topic. In the control the retention stays unlimited. It was shown on a5a6928b.

## Cause

`Restore.fill` gives the restored group the dead-letter topic of the original, after all is copied. `Decisions.setDeadLetters` refuses a limited topic to a new group.

## Fix

None yet. With `--as`, give the groups dead-letter topics of their own. Check before copying.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/buckets/limited-dead-letters-stop-a-restore).
