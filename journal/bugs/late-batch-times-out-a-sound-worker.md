# late-batch-times-out-a-sound-worker

- Status: fixed
- Class: Delays
- Found by: a tester (a model)

## How it showed

With no fault, a TypeScript worker whose calls take 1.1 s has batches timed out. It then handles messages a second time, and one in each call.

- **Promises:** P5; typescript.md, by which batches come again only if a handler blocks the event loop for 2 s, or passes its timeout. It comes from d1549f3c, and [blocking-calls-starve-another-worker](blocking-calls-starve-another-worker.md), which repeated nothing.
- **Trigger:** one worker has a backlog, a concurrency of 8, batches of 10 and the default timeout of 30 s. Each call computes for 1.1 s.
- **Effect:** in about two minutes, 120 of 834 deliveries were repeats, 10 of 960, and 230 of 1,069. After a timeout, 12 or more calls in a row may have one message, each of which still takes 1.1 s. The handler was never slow, and never threw.
- **Control:** a concurrency of 1. None of 1,080 was a repeat. With the gateway and client modules of d1549f3c's parent, and a concurrency of 8, none of 1,060 was.
- **It also shows on a5a6928b,** with that release's package: 264 of 829, and health named a sound message as stuck. So it had been mended since, and is back.

It showed in 3 runs of 3 at fa7f3187. Each comparison was run once.

## Cause

By reading: only the first two batches of each turn of the event loop can begin in time, and the rest ask for renewals. Nothing gives the oldest its turn, so one can be overtaken for 30 s.
`ConsumeStream.renew` now takes that for a slow link, and times it out. Its slices stop, and are returned at their oldest unfinished message, so all that overtook it comes again. `timedOutBelow` then has their messages called alone.

## Fix

The client [begins its oldest batch first](blocking-calls-starve-another-worker.md). And any result proves that the link is quick enough, so the gateway then forgets which batches were late. That is meant for other clients, and has no test of its own.
In one run of the script, none of 980 deliveries was a repeat, and every call had 10 messages.

## Cost

That of the client's change. Where a client lets others overtake one batch for ever, it waits for ever.

## Test

"timers run while a worker has a backlog", in `clients/test`, checks that calls begin one in a turn.
[Its script](../../testing/repro/gateways/late-batch-times-out-a-sound-worker).
