# broken-exception

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

An exception whose `getMessage` throws ends every worker in turn.

Trigger: the handler throws an exception whose `getMessage` throws in turn, as one does that formats a field which the bad message left null.

## Cause

`ThreadedWorker.logFailure` and `Inbox.fail` call `toString` on it, unguarded. The worker's thread dies, and the message goes on to end each other worker in turn.

## Fix

None yet.

## Cost

None yet.

## Test

`BrokenExceptionIT`.
