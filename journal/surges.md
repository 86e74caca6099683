# A surge gets what is left

**Decision.** A key surges while it sends over twice its own usual rate (`UsualRate`). Leases tell workers which slices are surges, and those get what the others leave.
A worker reports that part of its load apart, so that a group which a sale has filled still has room for usual traffic: to move its slices, and to split the next sale off.

## The problem

In `sale-beyond-the-ledger` the sale is twice what the ledger has to spare. On fb4bf858 other keys waited 6 and 9 s. The scorecard's `full-ledger` loads show the same. From their traces and the code:

- **One figure of load.** Once the sale had filled every worker, no slice could move, and no worker was spare. That also turned the flood detector off, so a second sale was split 7 s late, over a backlog that its lane-mates then waited for.
- **A share for each slice.** A sale that was far behind was cut among all workers, full or not. A usual slice whose queue reached 64 KB was then one of many.
- **Long calls.** A sale fills every batch. With 100 messages of 1 ms, every other key waited 100 ms for the call under way.
- **A new topic.** A handler's cost is not believed for its first second or two. A sale that began then stayed in its lane, filled the group, and was split when its backlog had begun to fall.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| What is a surge? | Twice the key's past, which changes no faster than the time watched | Any split key: measured below. A fixed time constant: one that learns a new topic in seconds also learns a sale |
| Where is the past? | In the leader's memory, by starting lane and by split key. `Reserve` carries it to the children's logs | In `LaneInfo`: it would outlast a leader, but clients and archives of earlier formats hold that record |
| When does a surge end? | For a group, once it has caught up | When the rate falls: the backlog would then go first |
| A surge in a shared lane? | It goes first until it is split off. With a backlog, it waits in its own slices, and the lane is not split for that group | Last as soon as it has slices: a backlog formed before the seal, and lane-mates waited 93 ms |

## In simulation

Other keys' worst second in ms, as median / worst of four seeds; six for many sales. The figures after are from builds on the way, and only many sales has run since the last change to shared lanes.

| load | before | after | workers idle during the backlog, after |
| --- | ---: | ---: | ---: |
| `full-ledger` | 1,676 / 2,934 | 23 / 23 | 1 to 2% |
| `full-ledger-new-topic` | 2,974 / 4,210 | 23 / 23 | 1% |
| `full-ledger-many-sales` | 5,640 / 6,053 | 39 / **108** | 1 to 2% |
| `full-ledger-long-calls` | 2,320 / 2,321 | 24 / 32 | 8% |
| `full-ledger-random` | 660 / 2,851 | 25 / 48, of 16 seeds | 5 to 19% |

In 24 loads that fit, on four seeds, no median worst second rose by more than 1 ms. The hot key's late p99 rose in `cliff-fast-workers`, from 21 / 22 to 25 / 35, and by 3 ms or less elsewhere.

### Each part

The four loads of `FullLedgerTest`, and a fifth: six sales of 1.5 workers each, on eight workers that are 44% busy, mostly with one key. One seed each.

| | a large key | a new topic | later sales | long calls | small sales |
| --- | ---: | ---: | ---: | ---: | ---: |
| all | 30 | 13 | 20 | 20 | **353** |
| no slice is a surge | 57 | 101 | 424 | 105 | 3,059 |
| one figure of load | 165 | 110 | 432 | 29 | 1,860 |
| no past: every split key is a surge | 68 | 14 | 20 | 20 | 5,618 |
| calls of any length | 30 | 13 | 20 | 105 | 353 |

Short calls cost the sale something: with long calls its workers did 91% of their most, not 97%.

## On real processes

`sale-beyond-the-ledger` and `flash-sale` [ran once each](figures-before-0.3.0.md#beside-the-last-release), in turn with fb4bf858. In the first, other keys' worst second fell from 10.6 s to 68 ms: 24 for lane-mates, 68 for the largest other key, and 60 for new neighbours.
**That misses 50 ms, in one second of the ramp.** There the late messages spent 47 ms before their leader read them, and 8 in the worker, so what is left is the node's queue, and not the ledger's. Every other second was under 35 ms.
`real-ledger`, `failover-at-peak` and `oversized-sale` have not run on this design.

Before that, one small run was made in turn with fb4bf858, with three brokers and all clients on four cores: 3,000 a second, a sale of 25,000, and 20 workers that take 16,000. Both were safe, and no send failed.

| | other keys' worst second, ms | the same, to acknowledgement | workers busy in the backlog |
| --- | ---: | ---: | ---: |
| fb4bf858 | 140 | 93 | |
| this | 85 | 82 | 98.6% |

The cores were what was short, so both miss 50 ms. At that size fb4bf858 did not collapse either.

## Wrong guesses

- **That a key's backlog needs one share, however many slices it has.** It gained nothing in the five loads above, even with no classes or no past, and [is gone](trials/surges-share-by-key.patch). Slices are no longer cut for full workers, so a sale has few on each.
- **That the class belongs to a lane.** A new topic's sale never got one of its own.

## What is left

- A rising key was usual until it took 0.8 of a worker, and a new leader knew no past. Both have [since been mended](busy-ledgers.md).
- A lane that its broker splits or sheds over a backlog still holds its lane-mates back.
