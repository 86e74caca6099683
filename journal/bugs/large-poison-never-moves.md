# large-poison-never-moves

- Status: fixed
- Class: Stops
- Found by: a tester who attacked the fix of [buffer-overrun](buffer-overrun.md), which had made it likelier

## How it showed

A poison message that took most of a buffer was rejected by one worker again and again. The other was never asked, so it was never parked.

## Cause

Its slice was evicted after two attempts, and a message changes workers after three under one grant. An evicted slice went to the lightest worker, which was the same each time.

## Fix

An evicted slice with a failing message goes to another worker, if there is one (`Failures.onEviction`).

## Cost

None.

## Test

`FullBufferTest.oneThatFillsTheBufferStillGoesToASecondWorker`.
