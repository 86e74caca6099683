# batches-starve-the-event-loop

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A TypeScript worker with a backlog, a concurrency above 1 and a handler that computes for 50 ms stops its process's event loop for 50 s, so another worker's message is in two calls at once.

- **Promises:** D3, P5; typescript.md asks only that a handler "not block the event loop for 2 s".
- **Trigger:** one process has two workers. The ledger's has a concurrency of 4 and a backlog, and each of its calls computes for 50 ms. The other is in a call that waits for 15 s. There is no fault.
- **Effect:** no timer ran for 52 s. The second worker lost its stream, and 14 s into its call another process handled the same message.
- **Control:** a concurrency of 1.
- **It does not show on df795ebf:** it came with the fix of [short-blocks-lose-the-stream](short-blocks-lose-the-stream.md). It was not tried on a5a6928b, which has no such thread.

## Cause

`callApart` calls `onEvent`, and so the handler, straight from the port's `message` event. Node drains a port without turning the event loop, for up to 1,000 messages, and that includes those that arrive meanwhile.
The stream's thread sends each result and receives the next batch during the following call, so the port is never empty. Timers, sockets and other workers' ports all wait for 1,000 calls. By reading, so do producers and signal handlers.
The thread's own heartbeats for the starved worker end after 8 s.

## Fix

Each event is handed on by `setImmediate`, and the port's `close` behind them, so the loop turns.

## Cost

One more turn of the event loop for each batch. It was not timed.

## Test

"timers run while a worker has a backlog", in `clients/test`, and [its script](../../testing/repro/gateways/batches-starve-the-event-loop).
