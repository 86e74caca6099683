# close-abandons-calls

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

`Worker.close` returns with calls running, and another worker begins the same sub-keys. Message 3 ended after 4 and 5. No fault is needed.

Trigger: a worker with a concurrency above 1 is closed, as in a deployment, and some of its calls take over 2.2 s, though far less than `handlerTimeout`. Either it has read more of one order than it can handle in that timeout, or it has a backlog in which a few calls are slow. Effect: `Worker.close` returns in the middle of calls. 2.2 s later another worker is given the same messages, and the rest of their orders, and the first calls end after those.

## Cause

A draining slice begins calls for one `handlerTimeout`, and the last may take another. `ThreadedWorker.close` waited for one in all, and then aborted. The drain also took new messages while any call was slow, so it often lasted that long.

## Fix

`close` waits until the core has stopped, which it does once each call has ended or timed out. A closing worker reads nothing new.

## Cost

`close` may take twice `handlerTimeout`. While a closing worker finishes a slow call, that slice's other sub-keys wait for it.

## Test

`HandlerIT.closeWaitsForTheLastCallOfItsDrain`, `InboxTest.aWorkerThatIsClosing…`, `CloseDuringDrainIT`.
