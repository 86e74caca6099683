# lossy-leader-leaves-late

- Status: fixed
- Class: Delays
- Found by: `SickNodeTest`, on other seeds

## How it showed

A leader lost 30% of its packets. Over 150 seeds, another node led after 3.0 s at the median, 5.0 s at the 95th percentile, and 6.0 s at most.
In `sim crowd lossy-broker --seed 108` at 88570cf8, a write waited 5.4 s.

## Cause

The node needs six late echoes, and at least 1 s, to judge itself. The hand-over must then cross the same network, where each further loss doubles TCP's wait.
Meanwhile its followers miss its heartbeats in turn, so each refuses the other's pre-vote.

## Fix

A follower now remembers, for 2 s, that its leader was silent for 0.5 s. If the other follower asks for a vote meanwhile, it gives up on that leader too (`EarlyElection`). That election does not cross the leader's network.
On seeds 1,001 to 1,100, another node led after 1.5 s at the median, 2.3 at the 95th percentile and 3.3 at most. Without it, that was 2.4, 4.4 and 4.8.

Earlier trials changed only the leader, which used to wait 2 s before it judged itself. On seeds 1 to 100:

| change | median, s | 95th percentile | most |
| --- | --- | --- | --- |
| none | 3.1 | 4.8 | 5.4 |
| **it waits 1 s (kept)** | 2.3 | 3.6 | 4.8 |
| the same, on seeds 1,001 to 1,100 | 2.3 | 4.0 | 5.2 |
| [whichever follower has every entry first gets the lead](../trials/either-successor.patch) | 3.0 | 4.7 | 5.4 |
| it steps down 0.3 s into an attempt | 3.1 | 4.2 | 6.5 |
| [that, and it does not stand again](../trials/poor-leader-resigns.patch) | 3.1 | 4.6 | 5.2 |
| [an attempt lasts 3 s, and not 1 s](../trials/patient-hand-over.patch), on 150 seeds | 3.0 | 4.7 | 6.2 |

The second row's run also had the fourth row's change.


## Cost

Where every node loses packets alike, followers may depose a leader for nothing; that was not counted. With the wait of 1 s, some leader gives way needlessly more often. Within 10 s, that happened on 34, 1 and 22 seeds of 40 at losses of 2, 10 and 30%, against 30, 0 and 13.

## Test

`SickNodeTest.oneThatLosesManyPackets…`, which is slow. It allows 4 s on each of 60 seeds.
