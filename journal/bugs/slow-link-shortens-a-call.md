# slow-link-shortens-a-call

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

The time that a batch takes to reach a gRPC worker counts towards its `handler_timeout`, so another worker gets its sub-keys while a call that is well within that timeout still runs.

- **Promises:** D3, P5; and typescript.md: "A handler may wait for as long as its timeout". grpc.md asks only that a link carry 32 KiB in 2 s.
- **Trigger:** a Python worker with default options has a backlog of messages of 10 KB, and a link of 1 Mbit/s. One call takes 25 s of its 30. A second worker joins meanwhile. No node fails.
- **Effect:** 16.5 s into that call, the other worker handled all 160 of its orders.
- **Control:** the link is fast. Nothing overlaps.
- It also shows on a5a6928b.

## Cause

`ConsumeStream.dispatch` calls `Inbox.begin`, which starts the timeout, before the batch's first part is sent. The client then asks for a renewal, just before it calls the handler, but `ConsumeStream.renew` does not restart the timeout.
The client counts from the call's own beginning (`Call.begin`). Only `braid.proto` words it as the time "without a result".
By reading, a batch that takes over 30 s to cross (4 MiB at 1 Mbit/s) times out with no call at all.

## Fix

A gateway counts the timeout from the latest moment at which it has let the client begin: a batch's `begin_by_millis`, or its renewal's.

The Java worker had the same mistake, for a call that waits in the application's executor. Its timeout now begins again as the handler is called (`Inbox.start`). No call starts in a slice that is stopping, so a close still takes at most two timeouts.

## Cost

A hung call of a gRPC worker loses its slice up to 2 s later. A batch that waits for a whole timeout is still withdrawn with no call, and its messages then come one at a time.

## Test

`InboxTest.aCallThatHasWaitedToStartHasItsWholeTimeout`, and [its script](../../testing/repro/gateways/slow-link-shortens-a-call).
