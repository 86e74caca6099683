# stale-free-space

- Status: fixed
- Class: Stops
- Found by: the check of the promises (G1.7, in `testing/check/run tight`)

## How it showed

A follower came back from 10 s down with 9 MiB free and a reserve of 8 MiB. Catching up left it between 2.5 and 7.4 MiB, which may be too little to rewrite a segment. No stop was seen.

## Cause

`FileDisk` measured its free space every 250 ms, and `CountingDisk` takes off only what is not yet synced. So what was written and synced since the last measure counted nowhere. The simulator's disk is always up to date.

## Fix

`FileDisk.freeBytes` takes off what was written since the measure. Five repeats of the same steps then left between 7.3 and 8.2 MiB.

## Cost

Until the next measure, overwritten bytes count as used, and deleted ones not yet as free. So a nearly full node may refuse writes up to 250 ms sooner.

## Test

`FileDiskTest.whatIsWrittenBetweenTwoMeasuresIsNotFree`.
