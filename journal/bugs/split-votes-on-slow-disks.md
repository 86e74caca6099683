# split-votes-on-slow-disks

- Status: fixed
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
| 80 ms, with wider jitter | 1.7 s | 2.6 s | 4.7 s | 0 |
| 160 ms, with wider jitter | 2.4 s | 3.8 s | 6.0 s | 3 |
| **40 ms, with the fix** | 0.9 s | 1.2 s | 1.4 s | 0 |
| **80 ms, with the fix** | 1.5 s | 1.9 s | 2.8 s | 0 |
| **160 ms, with the fix** | 2.8 s | 3.7 s | 5.1 s | at least 1 |

The real nodes took 80 ms to save a vote, so they match the third row.

## Cause

A candidate asks for votes only once its own is saved. If the other follower stands meanwhile, each has voted for itself, and the term is lost.
`RaftScheduler` spreads their next attempts over only a quarter of the timeout, which is 50 ms at first. So they meet again, and each failure doubles the wait.

The timeout also left no time for disks. Each change of term is several syncs, on the candidate and then on the voter. So a candidate often stood again just before the vote that it needed came, or its voter gave up and stood itself.

## Fix

An election's timeout now grows by twice the time that this replica took to save the term, up to 2 s. That holds for a candidate, and for a voter that awaits it.
[Wider jitter](../trials/wider-election-jitter.patch) was the first proposal. It helped less, and is not in.

## Cost

Where disks are slow, a vote that really has split is retried later. A failover on disks that take 160 ms can still last 5 s. It has not been run again on real processes.

## Test

`SplitVotesTest`.
