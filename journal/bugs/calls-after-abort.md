# calls-after-abort

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the clients

## How it showed

A handler called `abort()` and returned. In 20 rounds of 20 it was then called for 4 to 5,339 later messages of the same sub-key.

## Cause

`abort` only gave a task to the worker's loop. Calls begin on other threads, which went on until the loop had run it.

## Fix

`abort` also sets a flag, which is read before a call begins, and again when it leaves an executor's queue.

## Cost

One read of a volatile field for each call. A call that another thread is just beginning counts as under way, and is not stopped.

## Test

`AbortedWorkerTest`, and the tester's script in `CallsAfterAbortIT`.
