# jvm-crash-in-append-entry

- Status: fixed
- Class: Crashes and holes
- Found by: the simulator's tests, once

## How it showed

Temurin 25.0.3's C2 compiler had [a segmentation fault](../simulation.md) while it compiled MicroRaft's `RaftLog.appendEntry`. The tests then left that method out, but nodes still compiled it.

## Cause

It is in the JDK, and has not been reproduced.

## Fix

`node.options` leaves the method out too.

## Cost

It is interpreted, once for each entry. Not timed.

## Test

`ClassLinkerTest.theFlagsKeepTheCompilerFromAMethodThatHasCrashedIt` shows that it is not compiled. No test shows the crash.
