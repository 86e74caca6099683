# kafka-retries-redo-a-burst

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** A6, D15, G6.3.
- **Trigger:** 240 librdkafka producers with the guide's timeouts of 3 s each send 10,000 small records of one key, and then no more. There is no fault and no quota.
- **Effect:** after 120 s, 44 and 33 of the 240 batches were still unanswered. 2 of 2. 90 producers took 51 s.
- **Control:** default timeouts. 240 producers took 19 s, and 90 took 11 s.
- **Cause:** a hang-up stops the write, and the retry sends the whole batch through the logs again. Early answers are given only for a quota (`TopicWriter.java:275`). The client's backoff between connections probably adds to it.
- **Fix:** answer early whenever the batch is making progress.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/kafka-retries-redo-a-burst).
