# split-votes-on-slow-disks

- Status: open
- Class: Delays
- Found by: a tester, on real processes whose fsyncs were all slowed to 40 ms

## How it showed

One node of five was cut from its peers, or paused. In seven such failovers, a directly connected producer's longest write took 2.6 to 9.8 s, and over 5 s in four. With quick disks, three took under 1 s.
On 5e4459dc, four took 2.5 to 4.2 s, with several failed elections each. The machine was busy throughout.

In the simulator, on 100 seeds for each row:

| a sync takes | median | 90th percentile | longest | over 5 s |
| --- | --- | --- | --- | --- |
| 20 ms | 0.8 s | 0.8 s | 1.0 s | 0 |
| 40 ms | 0.9 s | 1.2 s | 1.4 s | 0 |
| 80 ms | 2.4 s | 5.3 s | 8.4 s | 15 |
| 80 ms, with the patch | 1.7 s | 2.6 s | 4.7 s | 0 |
| 160 ms, with the patch | 2.4 s | 3.8 s | 6.0 s | 3 |

The real nodes took 80 ms to save a vote, so they match the third row.

## Cause

A candidate asks for votes only once its own is saved. If the other follower stands meanwhile, each has voted for itself, and the term is lost.
`RaftScheduler` spreads their next attempts over only a quarter of the timeout, which is 50 ms at first. So they meet again, and each failure doubles the wait.

## Fix

[A patch](../trials/wider-election-jitter.patch) spreads the attempts after a second failure over the whole timeout. It changes the simulator's traces, and has been run on no other test and no seeds, so it is not in yet.

## Cost

None yet.

## Test

`SplitVotesTest`.
