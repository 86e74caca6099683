# new-node-stops-a-lane-with-a-failing-message

- Status: fixed
- Class: Stops
- Found by: a model that tested the manual's claims on real nodes

## How it showed

Each lane had one order that kept failing, and held up only itself. A node was added while the group's workers were down for a deploy, and two lanes moved "to even out the logs".
When the workers returned, 70 of 400 sound orders were never delivered: a group reads parents first. With the workers up, lanes were also shed at 3 to 9 messages a second, when sends were briefly slow.

## Cause

Moves and merges asked only groups with live workers whether they were stuck. Shedding asked none.

## Fix

`SealRisk` answers for every group. One counts as stuck if its leader remembers a failure, or if a message has waited for a second in a slice of its own. That slice is committed, so it outlasts a change of leader.
The first fix looked at slices only while a group had no workers. A new leader could then move the lane in the second that returning workers take to fail three times.

| seal | waits for |
| --- | --- |
| a merge, a move home | a stuck group, with workers or without. As before, a topic that is short of lanes merges all the same |
| a move to even out the logs | the same; and any unread message that is over a second old, since it may be one that fails. If its group has no workers, for 10 minutes |
| shedding | a stuck group, unless the log takes 1,600 messages a second or more, and they wait over 100 ms. Writes then come first |

## Cost

An added node gets no lanes of a topic for 10 minutes while one of its groups has no workers, and none in which a message is stuck.
A message that no worker has tried can still be sealed in: by a merge, or by a move once it is 10 minutes old.

## Test

`OptionalMovesTest`, of which five cases failed before, and [the script](../../testing/repro/reports/new-node-stops-a-lane-with-a-failing-message.sh).
