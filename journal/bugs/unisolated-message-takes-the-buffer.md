# unisolated-message-takes-the-buffer

- Status: fixed
- Class: Delays
- Found by: the developer who fixed [failing-message-takes-the-buffer](failing-message-takes-the-buffer.md)

## How it showed

In simulation, a worker with a buffer of 512 KiB had 32 failing messages in one lane, and then one more of 600 KB. Keys of another lane waited up to 5.4 s. Beside 31, they waited under 1 s.
[The guarantees](../../docs/guarantees.md#exceptions-that-you-choose) let such a message hold up only its own slice.

## Cause

A page that is larger than the buffer is taken alone, and no other fits while its message backs off. Only an isolated slice backed off before it took the page (`PageAdmission.wouldBackOffAlone`), and at most 32 of a lane are isolated.

## Fix

Any slice that begins with such a message backs off first. That deletes a condition.

## Cost

That slice's other keys wait for the back-off too, which the guarantees allow.

## Test

`FullBufferTest.oneThatTakesTheWholeBufferDelaysNoOtherLane`, beside 32.
