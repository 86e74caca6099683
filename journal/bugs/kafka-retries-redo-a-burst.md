# kafka-retries-redo-a-burst

- Status: fixed
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** A6, D15, G6.3.
- **Trigger:** 240 librdkafka producers with the guide's timeouts of 3 s each send 10,000 small records of one key, and then no more. There is no fault and no quota.
- **Effect:** after 120 s, 44 and 33 of the 240 batches were still unanswered. 2 of 2. 90 producers took 51 s.
- **Control:** default timeouts. 240 producers took 19 s, and 90 took 11 s.
- **Cause:** a hang-up stops the write, and the retry sends the whole batch through the logs again. Early answers are given only for a quota (`TopicWriter.java:275`). The client's backoff between connections probably adds to it.

## Fix

A batch is answered early if its topic's writer has stored any record since the request came. Its retry [is read](huge-kafka-batch-at-a-quota.md) even when the gateway's memory is full.

With only that, 239 batches were answered in 120 s: they filled the gateway's memory, so that no client could connect or get metadata. Batches then left a quarter of what they held ([now half](full-topic-fills-the-gateway.md)), and in one run on three cores all 240 took 61 s.
That is still slower than the control. A batch that waits for memory is not answered, so its client times out, and backs off for up to 10 s.

## Cost

A principal's batches get a fifth less memory. A client may stay half a `request.timeout.ms` longer with a node that fails in mid-batch. One with no `retries` sees a slow batch fail at half its timeout.

## Test

`SequencesIT.aBatchThatIsBeingStoredIsAnsweredBeforeItsClientHangsUp`, and [its script](../../testing/repro/gateways/kafka-retries-redo-a-burst).
