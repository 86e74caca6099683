# flood-in-a-new-lane

- Status: open
- Class: Delays
- Found by: running `RepeatedSalesTest` with `-Dbraid.seed=2`, in the fourth session

## How it showed

One key's lane was split, and a second key at once flooded the lane-mates' child. Eleven of their messages waited 89 to 155 ms for delivery, so that second's p99 was 93 ms. Acknowledgements were prompt.

## Cause

`Meter` looks for no sudden flood in a lane's first 150 ms, since a new lane begins with a burst of the sends that waited for it. So the second key was not held back, and its lane split only after 156 ms.
The lane-mates' next child then waited for the backlog that the key had left in its parent.

## Fix

None. In a trial, `FloodDetector` was fed from the lane's birth. That run then passed, and so did all ten seeds of the test below.
It was not kept: a new leader's meters are new too, so one key's burst after a failover or a slow seal could pass for a flood. The scorecard would show how often, and was not run.

## Cost

None yet.

## Test

`RepeatedSalesTest.aSaleIsNoticedInALaneThatHasOnlyJustOpened`, which must fail. The first run is the third case of `smallSalesOnSlowWorkers…`, with `-Dbraid.seed=2` on dcdac2de.
