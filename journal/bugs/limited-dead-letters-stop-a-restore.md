# limited-dead-letters-stop-a-restore

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

`archive restore --as` fails if a group's dead-letter topic has been given a retention.

It breaks N69 and H6. `topic alter dead --retention 90d` is accepted. A restore beside the original then ends with 1: "topic dead could drop dead letters before they are released". It advises naming a new topic, for which a restore has no option. The other advice changes the live topic. In the control the retention stays unlimited. It was shown on a5a6928b.

## Cause

The controller gives a group no dead-letter topic that could drop letters, and the restore took that refusal as fatal.

## Fix

The group is restored without dead letters, and the restore says so.

## Cost

None.

## Test

`HistoryGapsIT.aGroupThatWasSoughtToATimeStartsThereAfterARestoreAndASwitch`. [Its script](../../testing/repro/buckets/limited-dead-letters-stop-a-restore) showed it on real processes.
