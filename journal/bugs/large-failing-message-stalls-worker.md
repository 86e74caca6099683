# large-failing-message-stalls-worker

- Status: fixed
- Class: Delays
- Found by: a tester who attacked the fix of [buffer-overrun](buffer-overrun.md), which had caused it

## How it showed

A failing message of 800 KB in a buffer of 1 MiB made other keys wait up to 5 s, for as long as it failed.

## Cause

A quarter of the buffer was left for decoding, and the message took all the rest.

## Fix

That quarter is now of what failing messages leave, since they are decoded already.

## Cost

None.

## Test

`FullBufferTest.oneThatFitsTheBufferDelaysNoOtherKey`.
