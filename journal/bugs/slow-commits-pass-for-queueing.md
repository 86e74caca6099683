# slow-commits-pass-for-queueing

- Status: fixed
- Class: Delays
- Found by: `DrainPaceTest` on seed 10

## How it showed

On disks whose syncs take 20 ms, a backlog took 5.31 s to read, against the test's 5.25.

## Cause

Reads yield when producers see over 2 ms of queueing. That figure is the median that they report, less the median that the leader measures, of other samples. With commits of 13 to 31 ms it erred by 3 or 4 ms, and each error halved the reads: three times on seed 10, and once on seed 1.

## Fix

Queueing must also exceed a quarter of the usual commit (`ReadWindow.onQueueing`). Seed 10 now takes 5.01 s.

## Cost

Where a commit takes over 8 ms, a backlog may add a quarter of that to a write, and not 2 ms, before it yields.

## Test

`ReadWindowTest.theErrorInMeasuringSlowCommitsIsNotQueueing`; `DrainPaceTest`, unchanged, with `-Dbraid.seed=10`.
