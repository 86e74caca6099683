# The Kafka port: a retry is dropped on evidence, never on its sequence number

**Decision.** A topic shows one partition, and every node calls itself its leader, broker 0. A listed client's idempotent batches go through [a named producer](named-producers.md); all others through an ordinary one.
A record is acknowledged only if it was just stored, a log matched its fingerprint, or the gateway read it back from a lane. Otherwise it is stored again.
So the list of clients decides only how many duplicates there are. No client, listed or lying, can lose a record.

**Problem.** Services should keep their Kafka client. But Kafka checks sequences in one partition's log, and here a batch is spread over many logs, and is retried at another gateway.
A named producer's first send declares that all lower numbers are stored. For a Kafka client that is an assumption: that its first batch on a connection is its oldest unacknowledged one, and that a number never changes its content.
kafkajs breaks the second: after an error it winds its sequence back, while other sends wait.

## When a log says only "that number has been passed"

A log keeps fingerprints for about 30,000 records, and a seal does not pass them on. So this answer is usual for an honest retry, and is also what a skipped or reused number gets.

| option | result |
| --- | --- |
| Believe it, for listed clients | This was the plan. Tried: a client that claims a listed name, and skips and reuses sequences, lost acknowledged records. A name in ApiVersions proves nothing, and a listed client may have a path that no test took |
| Store it again | Loses nothing. Tried: 135 of 200 records that were retried after a split were stored twice, and 9 of the Java client's when its gateway froze. The copies have new IDs, so a ledger books them twice |
| A name for each batch, from its content | Nothing to assume, but a topic has only 100,000 names, and batches would not be ordered. Not built |
| Keep every fingerprint above the floor, and pass them on in seals | Grows every log's state and every seal, for a port that is off by default. Not built |
| **Read the record back, and store it again if it is not found** | Chosen. No loss and no duplicate in the same tests. It costs about 300 lines, and nothing until a retry |

The search reads the lanes that have owned the record's position in the last 10 minutes, from their ends backwards. The brokers needed one change: a read past a lane's end says where the end is.
It gives up after 128 reads and half the client's timeout, whichever is later, so a retry of a large backlog can still be stored twice.

A message's number is the epoch and the sequence above a checksum of its content. With the sequence alone, a reused one could give two records in different logs the same ID, and a worker that deduplicates by ID would drop one.

## A batch that its client has given up on

A gateway that was frozen or cut off can hold a batch after its client has failed it and sent later ones elsewhere. [A review](review-ports.md) showed it being stored after them.

| option | result |
| --- | --- |
| Refuse every passed number that is not found, as Kafka does | From its source, librdkafka takes that error on a retry as fatal, so one failed search would end an honest producer. Not built |
| Store a passed number again only until its request's timeout | Tried alone, and was not enough: under a new epoch the late batch had not been passed, since each epoch was a producer of its own |
| The whole epoch in the number | Leaves 18 bits of checksum, so one reused sequence in 262,144 would share an ID. Not built |
| **The timeout, and 8 bits of the epoch in the number** | Chosen. The checksum keeps 25 bits. Every 256th epoch starts a new name, and fences nothing, as every 32,768th does in Kafka |

The review's test kept its first connection open, with 30 s of its timeout to go, and so looked like a live client that had skipped a number. Such a record is still stored, since it will be acknowledged.
`LateBatchTest` instead freezes a real gateway, and lets a request's timeout pass.

## What the real clients showed

The design came from reading their sources. These were wrong or missing.

- **Java sends a fresh batch ahead of renumbered ones.** After a rejected record it takes a new epoch, and sent records 83 to 90 under it before 51 to 82. The gateway accepted any first sequence of an epoch, and stored them so.
  Now only a connection may begin in the middle. The plan had also said never to answer `OUT_OF_ORDER_SEQUENCE_NUMBER`; it is the right answer for a batch that has not been sent on.
- **A call begins at a random seed**, which a third of the time was the frozen node that the client had just left, and cost 2 s. The port's calls now begin at its own node.
- **kafkajs never leaves a frozen broker.** It retries on the same socket until its retries run out.
- The Java consumer drops the message of a FindCoordinator error, and shows it only at DEBUG. We found no error that it both stops at and explains.
- The first fault test caught almost nothing in mid-batch: the at-least-once `kcat` had no duplicates at all. Holding the other nodes for 200 ms before the freeze gave it about 200.

`GatewayFaultsTest`, one run of each, with TLS, a split and a merge, on a busy machine:

| stored, of sent | gateway frozen | gateway killed |
| --- | --- | --- |
| `kafka-clients` | 14,845 of 14,845 | 14,900 of 14,900 |
| `kafka-producer-perf-test` | 10,000 of 10,000 | 10,000 of 10,000 |
| `kcat`, idempotent | 14,845 of 14,845 | 14,900 of 14,900 |
| `kcat`, by default | 15,068 of 14,845 | 15,076 of 14,900 |
| kafkajs, idempotent | 14,857 of 14,845 | 14,910 of 14,900 |

With a `request.timeout.ms` of 5 s, the perf tool's longest send took 11 s when its gateway froze. That is outside promise 5, and is mostly the client's own timeouts.
In one run by hand, two perf tools sent 30,000 records a second with one key, which split, and one's gateway froze. 650,000 were sent and 650,000 stored; the longest send took 13 s.

## The library is not safe on hostile input

`kafka-clients` decodes the requests and records. But a node exits when its heap runs out, so three places needed a guard:
its Snappy and zstd streams allocate what the input declares; a record's headers take about 100 bytes each for 2 on the wire; and so do a request's topics.
A batch is unpacked into one fixed buffer for each thread, and a rejected request stays charged to its principal for a second, which limits its rate of bombs.
Jazzer ran 780,000 batches and 2.1 million requests without a finding. It does not instrument the library, so `HostileClientTest` also sends mutated requests to a live port.

## What is left

- Clients stay on the node that they first asked. The plan had nodes name a random live gateway, but a node does not know which others have the port on.
- No sale has been run through the port. Searches share one node's limit of 200 calls a second at each leader.
- librdkafka has not been taken past 2^30 records, where the port demands a new epoch. A gateway that is cut off from the other nodes has not been tested.
- The port has no metrics of its own.
