# short-blocks-lose-the-stream

- Status: open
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
In one run, a synchronous handler of 1.5 s with `concurrency: 2` committed nothing in 80 s either. By reading, the client makes both calls in one turn of the loop.

## Fix

None has been tried. [Python's](short-native-calls-lose-the-stream.md) may help, but the gateway must also hear a heartbeat every 2 s.

## Test

[Its script](../../testing/repro/gateways/short-blocks-lose-the-stream).
