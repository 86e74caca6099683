# uncalled-message-is-blamed

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If a gRPC worker's round trip is over 1.5 s, sound messages that no handler has been given are listed as stuck with "the handler has not returned". Health prints the command that drops one for good.

- **Promises:** O8, O27 and N3; N38, by which `attempt` is 1 plus the failures on that message. It comes from d1549f3c, the fix of [renewed-batch-never-times-out](renewed-batch-never-times-out.md).
- **Trigger:** a group has one Python worker, whose handler returns at once, with a timeout of 5 s. A proxy delays its link by 0.8 s each way for 40 s. Nothing is lost, and no node fails.
- **Effect:** the worker still handles nothing, and messages waited up to 47 s. `group describe` listed 3 stuck messages, called the worker `failing` and 100% busy, and said `Fix the handler or its database`. Health said `To drop it for good: braid group skip`, with a sound payment's ID. Once the link was quick, those messages came to the handler for the first time, with an attempt of 2 or 3.
- **Beside a quick worker,** with the default timeout (`NEAR=1 TIMEOUT=30`), the slow one kept being given slices. Waits of 29 to 33 s came again and again for 115 s, and 2 messages came first with an attempt of 2. That was run once.
- **Control:** 0.5 s each way. Every attempt was 1, and no message waited over 2 s.
- **It does not show on a5a6928b.** There every attempt was 1, nothing was listed, and the same worker handled all within 7 s.

It showed in 2 runs of 2 at fa7f3187.

## Cause

`ConsumeStream.renew` withdraws the batch by `Inbox.timeOut`, which takes the path of a hung call. `Inbox.abandon` reports `Failure.TIMEOUT` for a batch of one, and counts an attempt. A larger batch sets `timedOutBelow`, so the next ones have one message each.
But a renewal proves that the call has not begun. And the first cause is left: no batch can begin at such a round trip, so a group with no other worker handles nothing.

## Fix

The gateway cancels such a batch, returns the worker's slices with no failure, and ends its stream with `no batch could begin: a round trip takes over 1.5 s`. The client logs that, and tries the next gateway. `Inbox.timeOut` is gone.
In one run of the script nothing was listed as stuck, and all 1,696 messages came once, with an attempt of 1.

## Cost

The worker may join again, and hold slices for another timeout. It [still handles nothing](far-worker-handles-nothing.md) while its link is that slow.

## Test

`GrpcReconnectionIT.aBatchThatIsRenewedForAWholeTimeoutIsWithdrawn` checks the next attempt.
[Its script](../../testing/repro/gateways/uncalled-message-is-blamed).
