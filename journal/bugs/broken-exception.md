# broken-exception

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

An exception whose `getMessage` throws ends every worker in turn.

Trigger: the handler throws an exception whose `getMessage` throws in turn, as one does that formats a field which the bad message left null.

## Cause

The worker called the exception's `toString`, to log and to report it, unguarded. So did `CompletableFuture.whenComplete`, for a stage's failure.

## Fix

If that throws, the exception is known by its class alone. Stages are observed with `handle`.

## Cost

None.

## Test

`BrokenExceptionIT`, `HandlerIT.aStageThatFailsWithAnExceptionThatCannotBePrinted…`.
