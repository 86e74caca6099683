# A cheaper controller

## The problem

In `./braid sim scale`, the controller of 1,000 brokers sent 313 MB to create a topic, and about 190 MB to replace a zone. One of its tasks took 724 ms, which is long enough to depose it.

## What each change gains

Single runs at 300 brokers, each on top of the one before. Bytes are exact. CPU is from a busy machine, where it varies by a fifth. [scale-figures.md](scale-figures.md) has the later figures.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| A topic is created from runs of logs (`StartingLanes`) | creating: the controller sends, KB | 29,194 | 50 |
| A map has runs of lanes (`LaneRuns`). It shared the first one's run, and touches no figure of that | a first map, KB | 52 | 6.6 |
| A node follows only the logs that a change concerns (`Replicas.onApplied`) | a broker's CPU while a zone is replaced, ms | 164 | 140, which is within the noise |
| Changes go down a tree (`Broadcast`) | replacing a zone: the controller sends, KB, of which 2,400 are answers to heartbeats | 19,670 | 3,301 |
| | creating, KB | 50 | 15 |
| | forming, KB | 6,694 | 3,739 |
| `Placement` skips the zones that a log has | the controller's longest task, ms | 26 | 9.3 |
| | the same at 1,000 brokers | 585 | 33 |

## Options

| Option | Why not |
| --- | --- |
| One node of every 16 passes changes on | It only divides the product: 4,656 KB for a zone. And one broker had 52 connections, against 34 |
| A first map with no leaders, which a producer asks for as it needs them | Not built. It would add a question to each first send of a cold start |
| Peers give a joining node its directory | Not built. Forming is the one product left on the controller, and happens once |

## Wrong guesses

- `Placement` was cleared by a benchmark in which a whole zone was lost at once: 23 ms. But nodes count as lost one by one. Until the last does, the zone still counts and no node fits: 848 ms, and now 16, with the same decisions.
