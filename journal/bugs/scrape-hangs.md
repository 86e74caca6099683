# scrape-hangs

- Status: open
- Class: Stops
- Found by: `PoisonIT`, once, in a full run of the tests on fe41a500
- Summary: Once, on a busy machine, a node that had just started left two scrapes of its metrics unanswered

## How it showed

The test scraped `/metrics` of three nodes, about 10 s after their start and during their warm-up. After 180 s it failed, since a connection had closed with no response. No node logged an error. The machine's load was about 90, on 32 cores.

## Cause

Not found. The port closes a connection after 90 s, and the test's client retries once. So two requests in a row probably hung in `Console.answer`.
That they both hung suggests a lock, such as that of a class which is being initialized. It was no uncaught `Error`, since that halts the node; nor a stuck loop, which is answered in 2 s.

| Suspect | What was tried | Result |
| --- | --- | --- |
| Classes that initialize each other | A search of the bytecode of Braid, Prometheus's client, MicroRaft and Agrona, which did not follow calls to overriding methods | Three cycles, each of an interface and its own anonymous class. The warm-up takes those in a safe order |
| A virtual thread that is never woken | 540,000 copies of a request's waits, in five JVMs on two cores | None hung |
| A machine with no thread to give | A limit on a real node's threads | [Scrapes hung, or were closed with no answer and no error](no-thread-for-a-scrape.md). But never two hangs in a row, and the JVM printed a warning |

## Fix

None that is known to be one. The third suspect is fixed, and that removes the second too: the port no longer uses virtual threads. If it comes again, `jstack` shows where a thread called `braid-http-answer` waits.

## Cost

None yet.

## Test

Cannot be tested: it has not been reproduced. On the same busy machine, 246 lone nodes each answered a scrape within their first seconds.
