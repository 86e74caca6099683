# lone-worker-crawls-again

- Status: fixed
- Class: Stops
- Found by: a model, which ran slow classes that CI leaves out

## How it showed

With no fault, one worker reads a topic of 20,000 lanes very slowly or not at all, as before the fix of [lone-worker](lone-worker.md). A topic of 4,000 lanes is read whole.

These ran side by side, each on four cores of an otherwise idle machine. Three earlier runs of recent commits failed too.

| commit | of 40,000 messages, handled when the test ended |
| --- | --- |
| a5a6928b | all, and the case took 16 s |
| df795ebf | 15,547, after 102 s |
| 7f4288fd | 2,508 and 0, after 103 s |

## Cause

A bisection said little, since times vary sixfold on one commit. Profiles showed three things.

- The worker compared each new slice with all that it held, to find those that overlap. That took 46% of its samples, while its first leases ran out.
- Each leader's `Rebalancer` looked for a better worker for every slice, though there was no other. That took a fifth of its loop.
- Each tick tended all 6,667 lanes. Long ticks delay commits, which a log takes for a busy disk, so it read its backlogs one at a time.

## Fix

The worker keeps its slices by width and start (`Overlaps.Index`). The rebalancer leaves out the slices of a group's only worker.
A tick tends the 512 deliveries that are furthest behind, and 512 more in turn. It still watches every lease, and commits all progress. [The figures](../checkpoints.md#other-work-that-grew) are with those of checkpoints.

## Cost

In a log with over 1,024 active pairs of lane and group, one that is not among the furthest behind may wait some ticks for a new worker: 13 ticks, with 6,667.

## Test

`LoneWorkerIT`, the script of this name, `OverlapsTest`, and `ManyBacklogsTest.everyOneOfALogsThousandsOfLanesGetsAWorkerAndThenAnother`.
