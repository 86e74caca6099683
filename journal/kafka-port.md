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
| **Send a connection's first batches back, until the client [goes back to one of them](bugs/kafka-out-of-retries.md)** | Chosen. Java retries only its oldest batch, and librdkafka waits for all that are in flight before it retries. The test with changing IDs is now one that every version must pass |

It costs one retry backoff, 100 ms by default, and a warning in the Java client's log, for each reconnection. The error is `REQUEST_TIMED_OUT`, after which no client renumbers.

## When a lane says only "that number has been passed"

After a seal or a restart, that is the answer to an honest retry, and also to a skipped or reused sequence.

| option | result |
| --- | --- |
| Store it again | In d4f5477, 135 of 200 records that were retried after a split were stored twice |
| Read it back from the lanes, and store it again if it is not found | d4f5477 did, and no client could lose a record. But a search that gives up, or meets a trim, gives an honest client a silent second copy, out of order. And when a gateway dies all its producers search at once |
| Read it back, and answer with an error if it is not found | The client then renumbers the batches behind it, which may be stored. Not built |
| Believe it | Chosen at first. A client that lies about its name, or a clone of a running one, lost its own records |
| Read it back, and hang up if it is not found | Built and withdrawn: a search ended with its connection, and an honest producer waited 26 s in a sale |
| **The same, with a search that outlives its connection** | [Chosen](bugs/cloned-kafka-producer.md). It may cost time, but never a record |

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

## The cost

`testing/kafka-tests/cost` sends from three Java producers to three nodes without TLS, natively and through the port in turn, with `linger.ms=0`. Each run took 5 s, on three cores of a shared machine whose load was 37 on 32 cores.
The aim was under 10 ms more, and under twice the native CPU. The medians and the CPU meet it. The p99 missed it in three runs of twelve: twice by far at 300 a second, and once by 2 ms at 20,000.
The machine was shared, and those were not traced. The CPU is the nodes' whole, so at low rates it is mostly that of their commits.

```
     20 B    300/s native median    5.4 ms  p99   19.4 ms  nodes' CPU   2473.3 us a message
     20 B    300/s kafka  median    9.3 ms  p99  114.2 ms  nodes' CPU   2880.0 us a message
     20 B    300/s native median    4.3 ms  p99   37.9 ms  nodes' CPU   2593.3 us a message
     20 B    300/s kafka  median   10.4 ms  p99  101.7 ms  nodes' CPU   3306.7 us a message
     20 B    300/s native median    3.0 ms  p99   23.2 ms  nodes' CPU   2340.0 us a message
     20 B    300/s kafka  median    1.6 ms  p99    8.7 ms  nodes' CPU   1993.3 us a message
     20 B  20000/s native median    5.2 ms  p99   14.9 ms  nodes' CPU     50.3 us a message
     20 B  20000/s kafka  median    7.4 ms  p99   17.2 ms  nodes' CPU     71.3 us a message
     20 B  20000/s native median    5.2 ms  p99   10.2 ms  nodes' CPU     49.9 us a message
     20 B  20000/s kafka  median    7.2 ms  p99   15.7 ms  nodes' CPU     70.1 us a message
     20 B  20000/s native median    5.2 ms  p99   10.9 ms  nodes' CPU     55.1 us a message
     20 B  20000/s kafka  median    7.7 ms  p99   22.7 ms  nodes' CPU     77.3 us a message
  10000 B    500/s native median    1.5 ms  p99    5.3 ms  nodes' CPU   1544.0 us a message
  10000 B    500/s kafka  median    1.7 ms  p99    6.6 ms  nodes' CPU   1504.0 us a message
  10000 B    500/s native median    1.3 ms  p99    8.9 ms  nodes' CPU   1228.0 us a message
  10000 B    500/s kafka  median    1.6 ms  p99    3.6 ms  nodes' CPU   1628.0 us a message
  10000 B    500/s native median    1.3 ms  p99    3.6 ms  nodes' CPU   1396.0 us a message
  10000 B    500/s kafka  median    1.7 ms  p99    5.3 ms  nodes' CPU   1656.0 us a message
1000000 B      8/s native median    5.9 ms  p99   14.6 ms  nodes' CPU  22000.0 us a message
1000000 B      8/s kafka  median    6.6 ms  p99   14.9 ms  nodes' CPU  24250.0 us a message
1000000 B      8/s native median    5.8 ms  p99   16.6 ms  nodes' CPU  24000.0 us a message
1000000 B      8/s kafka  median    7.5 ms  p99   18.5 ms  nodes' CPU  25500.0 us a message
1000000 B      8/s native median    5.7 ms  p99   15.8 ms  nodes' CPU  22750.0 us a message
1000000 B      8/s kafka  median    7.3 ms  p99   13.6 ms  nodes' CPU  26000.0 us a message
```

## The check

Each timetable ran on three cores of a busy machine, where the check asks for five. Nothing was lost, reordered or stored twice.

| timetable | messages | what else |
| --- | ---: | --- |
| `kafka`, first form | 74,211 | It ended after four faults of eight: the driver sent kcat's messages natively. One second of the native producers missed 50 ms |
| `kafka` | 131,449 | **It failed.** [One send of kcat's waited 5.008 s](bugs/frozen-kafka-gateway.md), and one second of the native producers had a p99 of 61 ms |
| `kafka_sale` | 35,968 | It passed. Three sales from six Kafka producers split their lanes, Python workers got everything in order, and 10 lanes were open at the end, as at the start |

## An independent test

Twelve Java and sixteen Python producers sent 30,000 records through four freezes and splits. Some had few retries, records that were too large, or a delivery timeout of 2 s. Nothing acknowledged was lost, and no first copy was out of order.
**The four Python producers with that timeout stored 41 second copies,** as [the guide](../docs/kafka.md#what-is-weaker) warns. The others stored none.

| timetable | code | result |
| --- | --- | --- |
| `kafka_cut` | before [its fix](bugs/cut-off-kafka-gateway.md); after it | The longest wait was 12.7 s; then 4.6 s |
| `kafka` | with [the first read-back](bugs/cloned-kafka-producer.md) | It failed only for one second whose p99 was 329 ms. The longest wait was 4.6 s |
| `kafka_sale` | with the first read-back; without it | It failed with a wait of 26 s and 17 lanes left open; then it passed. Builds shared its cores, more so in the first run |
| `kafka_sale` | with searches that outlive their connections | It passed, on four cores. The longest wait was 0.45 s, so no request timed out |
| `kafka` | the same | **It failed:** [kcat waited up to 13 s](bugs/frozen-kafka-gateway.md). All 118,245 messages were stored once, and in order |
| `kafka_python` | with [early answers](bugs/kafka-batch-over-quota.md), and [gaps that keep their sequences](bugs/renumbered-behind-a-timeout.md) | **It failed:** [sends waited up to 10.7 s](bugs/frozen-kafka-gateway.md), on three cores. All 86,538 messages were stored once, and in order |
| `kafka_sale` | the same | It passed, with 36,730 messages |

After those two changes the matrix passed for Java 3.6.2, 3.9.1, 4.0.0 and 4.4.0, librdkafka 2.0.2, 2.3.0, 2.11.1 and 2.14.1, and Debian's Python client. A second tester then ran the other 25 versions, and all passed.

That tester also had ten idempotent producers, Java's and Python's, each send 600 records at a quota, to a cluster of three nodes. Eight wrote to three topics at once. Some met a killed gateway, rejected batches, or a delivery timeout of 7 s.
Nothing acknowledged was lost, and no first copy was out of order. Only the Python producer with that timeout stored second copies: four.
