# shed-to-a-busy-log

- Status: fixed
- Class: Delays
- Found by: running `ReliefTest` with `-Dbraid.seed=2`

## How it showed

One key suddenly sent 2.4 times what its broker can take, and was split in good time. A write that was sent 2.5 s after that split waited 5.1 s, against a limit of 5 s, and hundreds more waited over 4 s.

## Cause

1. The children began with the parent's backlog. Three of their logs took that for overload, and tried to shed them. A new leader is given time to catch up, and so is a log that takes in a move, but not one that takes in a split's child.
2. Each had about 1,000 sends a second. Under 1,600, `LoadShedder` offers nothing to an idle log, so the only takers were the logs of the other children. One had a delay of 95 ms, just under the 100 at which `MoveAdmission` declines, and took two lanes.
3. With three children it was overloaded. Having taken in a lane, it shed nothing for 5 s, and split all three 5.2 s after it had last agreed to one.

With those moves declined, the same run has no wait over 3.6 s, and is prompt again 3.5 s after the split.

## Fix

Among ten logs or more, none is offered lanes while its delay is over the target and over twice the median. That is the shedder's choice, so merges are admitted as before.

## Cost

Among fewer logs, the rule does not apply: there may be no better taker.

## Test

`SheddingTest.anOverloadedLogAmongMany…`. `ReliefTest.theChildrenOfSuchAKeyAreNotMovedIntoOneLog` has the seed of the first run, and is now strict.
