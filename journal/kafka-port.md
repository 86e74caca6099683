# The Kafka port: exact versions, and a connection that begins with a retry

**Decision.** A topic shows one partition, and every node calls itself its leader, broker 0. Batches go through [a named producer](named-producers.md), whose number is the epoch above the sequence.
Only tested versions may be idempotent, and the others are refused. A connection begins in the middle of an epoch only with a batch that it has made the client retry.

**Problem.** Services should keep their Kafka client. But Kafka checks sequences in one partition's log, and here a batch is spread over many logs, and is retried at another node.
A named producer's first send declares that all lower numbers are stored. For a Kafka client that is an assumption: that the batch is its oldest unanswered one, and that a sequence never changes its content.
From its source, kafkajs breaks the second.

## Clients that have not been tested

| option | result |
| --- | --- |
| Trust every idempotent client | One that breaks the assumption has records acknowledged and dropped |
| Ignore the others' sequences | d4f5477 did, and trusted two versions. In one run with frozen nodes, Java 3.9.1 stored 25 second copies, Python 45 and kafkajs 150, with no error |
| Trust a range of versions, or any binding of a tested librdkafka | Nobody has run them, and the next section shows that reading a client's source is not enough |
| **Test 34 exact versions, and refuse the rest** | Chosen. A new release of a client needs a line in a file, a run of `testing/kafka-tests/matrix`, and a build of Braid |

InitProducerId's answer has no text, so the refusal comes at the first batch. librdkafka shows no text there either, so it is not offered InitProducerId, and says so itself.

## The first batch is not always the oldest

The plan was that one constant broker ID makes it so, since a client has one connection for each ID. **That was wrong.**
In the first run of the matrix 27 versions passed, and kcat on librdkafka 2.0.2 lost one whole batch, of 9 acknowledged records, while its leader's address changed.

Its log shows that the connection that had been broker 0 had become broker 1. So for that client the leader does move between connections, each with its own thread.
A fresh batch that overtook an older one would explain the loss. That is inferred: the proxy did not yet count overtakings, and 300 more moves of 12 kcats showed neither one nor a loss.
With a proxy that changes the leader's ID on purpose, librdkafka up to 2.11.1 does overtake, once or twice in six moves. The Java client lost records that way in six runs of six.

| option | result |
| --- | --- |
| Take that version off the list | It is Debian's kcat, and the other versions may only have been lucky |
| Commit each producer's progress in one place before each answer | It would need no trust, and adds a second commit to every batch. Not built |
| **Send a connection's first batches back, until the lowest comes again** | Chosen. Java retries only its oldest batch, and librdkafka waits for all that are in flight before it retries. The test with changing IDs is now one that every version must pass |

It costs one retry backoff, 100 ms by default, and a warning in the Java client's log, for each reconnection. The error is `REQUEST_TIMED_OUT`, after which no client renumbers.

## When a lane says only "that number has been passed"

After a seal or a restart, that is the answer to an honest retry, and also to a skipped or reused sequence.

| option | result |
| --- | --- |
| Store it again | In d4f5477, 135 of 200 records that were retried after a split were stored twice |
| Read it back from the lanes, and store it again if it is not found | d4f5477 did, and no client could lose a record. But a search that gives up, or meets a trim, gives an honest client a silent second copy, out of order. And when a gateway dies all its producers search at once |
| Read it back, and answer with an error if it is not found | The client then renumbers the batches behind it, which may be stored. Not built |
| **Believe it** | Chosen. The price: a client that lies about its name, or a clone of a running one, can lose its own records |

## What else the real clients showed

- After a rejected record Java takes a new epoch, and may send a fresh batch under it ahead of the renumbered ones. So on one connection a new epoch must begin at 0.
- A request that is too large used to close the connection, and the client resent it until its delivery timed out. Now its first 4 KiB are kept, and it is answered.
- The Java consumer shows a FindCoordinator error's text only at DEBUG.

## Bad input

`kafka-clients` decodes the requests. It is not safe alone: its Snappy and zstd streams allocate what the input declares, and headers and topics take 100 bytes each for 2 on the wire. These were found here:

- A gzip batch of 90,000 empty members overflowed the stack in the JDK.
- Mutated requests to a live port found that producer A, a rejected batch of B, and A again from 0 broke an invariant, and with it that connection.
- By reading: d4f5477 limited the cost of a whole request, so a batch that was half stored could be rejected when it was retried beside others. The limit is now each batch's own.
- By reading: a batch behind one with a wrong checksum passed for its connection's first.

Jazzer ran 630,000 streams, 880,000 requests and 1,180,000 batches without a finding. It does not instrument the library.
