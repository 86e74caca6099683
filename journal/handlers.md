# Handlers: one scheduler, and a slice that stays while its calls run

**Decision.** Every kind of handler (one message, a batch, concurrent, asynchronous) runs on one I/O-free `Scheduler`, ordered by sub-key, which the simulator runs too.
Progress has two marks, `consumed` for credit and `handled` for commits. A slice leaves a worker only when the worker returns it or falls silent.

## The problem

A ledger that commits each message books 1,600 a second on PostgreSQL, and 44,000 in batches of 500. But returning from the handler acknowledged, so an application
could not batch safely. And with no fault at all, a 10 s call ran on several workers at once: the balancer recalled the slice, stopped renewing its lease, and gave it away 2.2 s later.
The simulator missed that because its calls took no time. They now do, and its checker has a rule for it (`ONE_CALL`).

## Choices

These were decided by argument, and the losers were not built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What does a hung call hold back? | Its slice's commit, but not its credit | One mark for both: at 3 MB a second a 1 MB credit is gone in a third of a second, and every sub-key waits |
| How is a slice with overtaken messages handed over? | It drains first. If a slow call pins it anyway, it goes on reading, and drains afterwards | Sending the set of finished offsets, as Parallel Consumer does: more state on the wire and in the log, for a case that draining covers |
| Who ends a call that is too long? | The worker returns the slice at `handlerTimeout` | The leader: it cannot see calls, and a new leader knows nothing of them |
| Which slice goes next? | Stride scheduling, with the queue's length as the stride | Round robin: a quiet slice gets only half of a worker that also has a backlog. Strict priority: backlogs starve each other |
| What does a failed batch count as? | An attempt for nobody, until a message fails alone | An attempt for all: a handler that gives up after N attempts would drop sound messages |
| When is a page decoded? | A message at a time, as calls take them | On arrival: three times the memory, and work for the network thread |

A handler that takes one message at a time hashes nothing: a slice's sub-keys are indexed only once two of its messages are unfinished.

## Results

On 32 cores, seed 1, one run each: `remote-calls` passed, with a 6 s hung call, nothing redelivered, and 22.7 ms for the other keys; `real-ledger` without TLS passed with 26.1 ms.

The plain handler did get dearer: from a page to a call that does nothing, a message costs 290 ns and 569 bytes, where it cost 180 ns and 508 bytes. At 50,000 a second that is 0.5% of a core.
It takes a lock and reads the clock at each end of a call, where it used to take one lock for a millisecond of calls.

## Wrong guesses

- **That refusing any page that does not fit was a harmless way to bound memory.** With 1 MB messages and a small buffer it moved one message a second. The buffer may now overrun by one page.
- **That renewing the lease during a recall was the whole fix.** The same bug had three more forms. The controller let a sought group start one lease after the old one was dropped.
  A new leader knew nothing of dropped slices. And a node that had itself stalled took its workers for silent. The first two are closed by workers saying which group they still work for, the last by `SliceSender.watchWorker`.
- **That the gate would have to open early.** It was not too slow in any workload, so it and its model are unchanged. A hung call in a parent holds back the children.
