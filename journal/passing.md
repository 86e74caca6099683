# Passing a stuck sub-key

## The problem

After a split, one failing payment stopped all 500 payments of other merchants, because parents come first. Health said nothing.
The ways out were to skip the payment, or to set up a dead-letter topic, park the order, and remember to release it.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Make a live group relaxed | The stuck order's whole child would still wait, and all of the lane again after the merge |
| One command that creates a dead-letter topic, and parks | It copies payments, needs a release for each order, and ends the retries that would see a mended handler |
| Pass once, for the lanes that are sealed now | The order's next lane is sealed in the next sale, and all stops again |
| Tell workers to filter the sub-key out, as they do a parked one | Progress would pass its messages, so something else would have to remember them |
| **Give the unfinished range a slice of its own in the child, and send it nothing** | Chosen. A slice's offset already holds back retention, counts as lag, and keeps the next generation waiting |

## How it works

1. The setting is the group's, in the metadata.
2. Once each slice of a sealed lane is finished, stuck or held, its leader commits `Pass`. That must be committed: from then on a sub-key that is parked in a finished range belongs to the child, and the parent must refuse its release.
3. The parent answers its children with the unfinished ranges. Each child commits them as holds, along with its release. In a strict group it takes them all, even those outside its own range.
4. The child goes on asking. When the parent has finished more, the child commits `NarrowHolds`, and inherits what was parked in the freed ranges.
5. A child with holds pauses [if passing is turned off](bugs/pass-off-leaves-a-lane-passed.md), or [if a whole slice of the parent is no longer stuck](bugs/outage-passes-a-sound-backlog.md).

A child of a passed parent always commits before it delivers. Otherwise one leader could deliver on a full answer, and its successor act on an earlier one, and grant the slices afresh under a live lease.

## What it gains

In the simulator, from the command until 500 other payments were handled, at 1 ms each (`PassTest`, one run each). Without it, none was in 10 s.

| workers | stuck orders | seconds |
| ---: | ---: | ---: |
| 1 | 1 | 0.58 |
| 3 | 1 | 0.34 |
| 1 | 5 | 1.2 |
| 3 | 30 | 3.6 |
| 1 | 40 | 1.4 |

## What it costs

- Merges wait for a lane with a hold. If the hold is in the lane's own range, that group's load does not split it either. This bounds the chain of held lanes.
- When a hold ends, each later lane is scanned for that one position.
- In a sealed lane of such a group, a failing message is isolated even if its worker fails everything. A lone worker at a run of bad messages looks just like that.

A stuck message is a note in health, and not a problem. Scripts wait for health between restarts, and one team's bad payment must not stop an upgrade.
