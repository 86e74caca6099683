# lossy-leader-leaves-late

- Status: open
- Class: Delays
- Found by: `SickNodeTest`, on other seeds

## How it showed

A leader lost 30% of its packets. Over 150 seeds, another node led after 3.0 s at the median, 5.0 s at the 95th percentile, and 6.0 s at most.
In `sim crowd lossy-broker --seed 108` at 88570cf8, a write waited 5.4 s.

## Cause

The node needs six late echoes, and usually 2 s, to judge itself. The hand-over must then cross the same network, where each further loss doubles TCP's wait.
Meanwhile its followers miss its heartbeats in turn, so each refuses the other's pre-vote.

## Fix

One was [built](../trials/patient-hand-over.patch), and not kept: an attempt lasted 3 s, and not 1 s. The same seeds took 3.0, 4.7 and 6.2 s.
Followers could instead stand by themselves once an echo says that their leader wants to go. That was not built.

## Cost

None yet.

## Test

`SickNodeTest.oneThatLosesManyPackets…`, which is slow. Its mark accepts a pass, since losses come by chance.
