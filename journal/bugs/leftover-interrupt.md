# leftover-interrupt

- Status: fixed
- Class: Delays
- Found by: a tester of 5e4459dc, on real processes

## How it showed

One call was interrupted, and its handler restored the flag, as Java advises. The next 3,795 calls failed on it.

## Cause

The worker's thread cleared the flag only when it had nothing to do.

## Fix

It is cleared before each call. On an application's executor it is put back afterwards, since it may be meant for that thread. Thread-locals and the like are left alone, as in any executor: handlers keep connections in them.

A producer's callbacks share the client's thread, so the flag is cleared after each future there too (`Callbacks`).

## Cost

None.

## Test

`AbortedWorkerTest.anInterruptThatACallLeavesBehindDoesNotReachTheNext`, and `InterruptedClientTest`.
