# seek-beside-an-outage-overtakes

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

After an answered seek, the outage of an unrelated log gets an idle group overtaken.

It breaks N34 and G1.10. Two nodes of five are down. That stops one log, which has no lane of the topic. The group has a limit of 10 s, and the topic a retention of 3 s. `group seek --to end` ends with 0, and 100 messages are then saved.
The group is sent nothing, and its worker is stopped as overtaken. After a seek to the beginning it has 0 of the 100. It showed in 2 runs of 2, on a5a6928b. The control has the same outage and no seek, and gets all 100.
The finding dead-letter-outage-overtakes-a-group foresaw this by reading.

## Cause

A sought group starts only once every log has recalled its old slices (`Adoptions.isRecalled`, `LaneDelivery.hasStarted`). The answer waits only for the logs of the topic. `LaggingGroups.isOverLimit` counts from the adoption, though the group may not start.

## Fix

None yet. Count the limit from when the group may start. Mend it together with dead-letter-outage-overtakes-a-group.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/edges/seek-beside-an-outage-overtakes).
