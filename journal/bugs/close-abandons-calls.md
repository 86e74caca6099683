# close-abandons-calls

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

`Worker.close` returns with calls running, and another worker begins the same sub-keys. Message 3 ended after 4 and 5. No fault is needed.

Trigger: a worker with a concurrency above 1 is closed, as in a deployment, and some of its calls take over 2.2 s, though far less than `handlerTimeout`. Either it has read more of one order than it can handle in that timeout, or it has a backlog in which a few calls are slow. Effect: `Worker.close` returns in the middle of calls. 2.2 s later another worker is given the same messages, and the rest of their orders, and the first calls end after those.

## Cause

A draining slice begins calls for `handlerTimeout` (`Inbox.tidy`), even for new messages while any call is slow (`HeldSlice.isDrainDeferred`). The last of them may take as long again. But `ThreadedWorker.close` waits for one timeout in all, and then aborts. The simulator does not run that class.

## Fix

None yet.

## Cost

None yet.

## Test

`CloseDuringDrainIT`.
