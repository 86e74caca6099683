# scrape-hangs

- Status: open
- Class: Stops
- Found by: `PoisonIT`, once, in a full run of the tests on fe41a500

## How it showed

The test scraped `/metrics` of three nodes, about 10 s after their start and during their warm-up. After 180 s it failed, since a connection had closed with no response. No node logged an error. The machine's load was about 90, on 32 cores.

## Cause

Not found. The port closes a connection after 90 s, and the test's client retries once. So two requests in a row probably hung in `Console.answer`.
That they both hung suggests a lock, such as that of a class which is being initialized. It was no uncaught `Error`, since that halts the node; nor a stuck loop, which is answered in 2 s.

## Fix

None. A dump of the node's threads, with its virtual threads, would show where it waits.

## Cost

None yet.

## Test

Cannot be tested: it has not been reproduced. On the same busy machine, 246 lone nodes each answered a scrape within their first seconds.
