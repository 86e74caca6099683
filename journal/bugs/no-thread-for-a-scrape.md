# no-thread-for-a-scrape

- Status: fixed
- Class: Crashes and holes
- Found by: a developer (a model), in the search for the cause of [scrape-hangs](scrape-hangs.md)

## How it showed

For a second, a real node could start no thread, as at a container's limit on processes. Its first scrape came just then.

| The thread that did not start | What followed |
| --- | --- |
| That of the port's sockets | The scrape was never answered, even after the limit was lifted |
| One that the JDK needs for virtual threads | The port went on closing every connection with no answer, probes too. No error was logged |
| The timer of `CompletableFuture` | The node stopped |

The test's scrape hangs on a5a6928b too.

## Cause

Each of those threads started at its first use, which was a request. Virtual threads' carriers also end when idle, and start again on demand.

## Fix

The port starts all its threads when it opens, and uses no virtual threads. A request waits for the broker's loop on its own thread, with no timer. All who ask a stuck loop share one deadline, so they cannot hold every thread.

Only the HTTP port has changed. By reading, a node still stops if its loop needs a new thread, as for a first read, and cannot have one.

## Cost

24 idle threads in each node that has an HTTP port.

## Test

`SmallReasonsIT`, in its case `no_threads`; and `ErrandTest`.
