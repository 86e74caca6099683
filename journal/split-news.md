# News of a split

## The problem

On 300 real brokers, lane-mates waited 1.6 s at the split. Each of 20,000 producers had to be refused by the parent's leader, and that filled its loop.

## The decision

Each node hears of the split from the controller. For 2 s it then tells a share of its producers of that topic, along with an answer, so that a producer hears about six times (`SplitNews`).
A producer with no send waiting for the parent goes straight to the children. One that has a send there must still be refused, since only the parent knows whether it was saved.

## What it gains

`SplitNewsTest`, with `-Dbraid.events=N`: 12 simulated brokers, and 2,000 producers whose sale of 5,000 a second begins at once. Single runs of one seed, without the news and with it.

| Events a second on the parent's node | Refusals | Lane-mates' longest wait, ms | The hot key's |
| --- | --- | --- | --- |
| no limit | 1,841; 361 | 6; 7 | 24; 24 |
| 9,000 | 1,841; 400 | 43; 28 | 53; 35 |
| 7,000 | 1,841; 447 | 229; 90 | 531; 114 |
| 6,000 | 2,267; 472 | 757; 197 | 1,571; 273 |
| 5,000 | 3,489; 718 | 1,483; **1,616** | 3,343; 2,410 |
| 3,000 | 1,832; 1,263 | 1,890; **1,924** | 1,957; 1,976 |

It does not help lane-mates where the sale alone is more than the node can take. On real machines the news is later, and more producers will have a send at the parent.

## What it costs

Six copies of the children's routes for each producer; no other number was tried. Producers that hear the news are not paced by `Redirects`, but they have no backlog either.

## Lane-mates at the relays

Producers that send before they hear the news must still be refused. They wait at their relays, and lane-mates waited behind them.
Now, once a relay has a backlog for a node, it finds any key that makes most of it, and other keys overtake that one (`RelayQueue`). The key keeps a turn in four, and each client's requests keep their order.

`RelayedSplitTest` has 9 simulated brokers, 8,000 producers of two connections each, and a sale that rises as Tallyway's does for 0.6 s. Seeds 11, 12 and 13:

| Events a second on the parent's node, at 4 for a relayed send | | Lane-mates' p99, ms | The hot key's longest wait |
| --- | --- | --- | --- |
| 40,000 | one queue | 576, 587, 502 | 1,020, 927, 854 |
| | **overtaking** | 321, 301, 294 | 1,040, 1,039, 946 |
| 28,000 | one queue | 1,183, 1,184, 1,130 | 2,313, 1,864, 1,949 |
| | **overtaking** | 752, 697, 887 | 2,261, 2,328, 2,383 |

At 60,000 events it changed nothing, on one seed. The rest of the wait is in the node, behind what the relays' windows had already let through.
Deferring only sends to lanes known to be sealed would be narrower, but a relay hears of the seal too late. That was not built.

With both the news and this, lane-mates' worst second [on 300 brokers](full-size-runs.md#the-run-of-f3377538) was 664 ms, against 1,647 before. That is one run of each, and does not say which helped.
