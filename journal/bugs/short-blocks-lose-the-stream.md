# short-blocks-lose-the-stream

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A TypeScript handler that yields to the event loop once a second loses its stream, so two workers handle the same order at once, again and again, and nothing is committed.

- **Promises:** D3, P5, P6; typescript.md asks only that a handler "not block the event loop for 2 s".
- **Trigger:** two workers with default options, and a batch of 10 messages of one order. The handler blocks for 1 s on each, and awaits `setImmediate` after each. There is no fault.
- **Effect:** in 55 s the 10 messages were handled 90 times, 8 of the 9 calls began during the other worker's, and none was committed. No warning names the event loop: the log blames the gateway.
- **Control:** it yields every 0.1 s.

## Cause

A heartbeat takes several turns of the loop: its timer, the `setImmediate`, HTTP/2's write, the read, and grpc-js's delivery. With one block in each turn, that is over 2 s.
`Membership.onTick` counts the time for which its own loop was blocked as the gateway's silence, and abandons the stream. A voucher needs still more turns to connect, so the slice goes to the other worker.
In a probe on crowded cores, blocks of 0.5 and 0.8 s repeated the batch too.

## Fix

Workers' streams now run on a thread of their own (`stream-thread.ts`), which only passes bytes. If the main thread writes nothing, that thread sends heartbeats for up to 8 s. They carry a clock of 0, so they let no batch begin late.
Where the thread cannot start, the client warns, and runs its streams as before.

| Tried, with blocks of 1.5 s | The longest gap in what the gateway received |
| --- | --- |
| Only [keep the stream during a call](short-native-calls-lose-the-stream.md) | 4.6 s, so the gateway ended the stream |
| That, and HTTP/2 pings | 3.2 s, with the same end. One turn of the loop can hold two blocks |
| That, and the thread | 0.6 s |

Vouchers [moved to that thread later](busy-handler-starves-its-vouchers.md).

## Cost

One thread in each process that has workers, and a copy of each request and response. Its speed was not measured. A worker whose event loop is stuck for good keeps its messages for 8 s longer. One whose whole process is frozen does not.

## Test

"a handler may block the event loop briefly, time after time", in `clients/test`.
[Its script](../../testing/repro/gateways/short-blocks-lose-the-stream) has two workers.
