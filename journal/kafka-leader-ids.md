# Leader IDs for librdkafka: three, and an answer that hangs up on the other two

**Decision.** To a trusted librdkafka a node calls itself one of three broker IDs, by its own ID. Its answer lists each of the other two twice: at an address where nothing can listen, and then at another node. Other clients still see only broker 0.

**Problem.** With one ID, [a dead node's backoff](bugs/dead-nodes-backoff-delays-librdkafka.md) kept the client from the next node for up to 10 s. But the one ID also does something needed: a change of address closes the old connection before any batch goes to the new one.

The options were judged from the source of librdkafka 2.0.2 and 2.11.1. Only the last was built.

| option | result |
| --- | --- |
| Keep one ID, and get the new address to the client sooner | The backoff is reset only after 10 s without a connection attempt, so faults in turn still add up |
| Each node gives its own ID | The old connection stays open when another node's answer moves the leader. Without idempotence, a batch could then overtake one in flight. With it, a client could return to a connection whose sequences are stale |
| Several IDs, all at the answering node's address | That closes the old connection, but the client picks a broker to ask at random, about once a second, and most would be dead |
| Each node gives its own ID, and lists every other node twice | Each change of address counts a broker as down, so the first failure would be "all brokers down", at which kcat ends |
| **Three leader IDs, of which two are listed twice; and fallbacks that never move** | Chosen |

librdkafka applies an answer's brokers in order, and waits for each, before it looks at the topics. The fallbacks come between the two listings, since versions before 2.10 give a new ID to any connection that has its address.

## What is left

- In a cluster of over three nodes, about a third of moves are to a node with the same ID, and keep the backoff.
- A node of a5a6928b closes only broker 0. So while a cluster has both releases, a move from a live new node to an old one leaves the old connection open.
- Faults in turn can still leave an ID in backoff ([open](bugs/check-misses-its-times.md)). A spare ID may point at the dead node. And a Metadata request that waited for a dead node is answered when it returns, which moves a sound client back to that node's ID.

A model played that against a mock of three nodes, with librdkafka 2.0.2 and timeouts of 1 s. Each of 16 clients had its gateway frozen or killed eight times, about 12 s apart.

| the nodes give | faults of 128 with a wait over 5 s | longest, s |
| --- | ---: | ---: |
| three IDs, as now | 11 | 9.4 |
| three, with the spares at the answering node | 18 | 13.4 |
| six, of which each node's changes every 10 s | 7 | 10.1 |
| nine, likewise | 0 | 4.8 |

The last was not built. A routine refresh would then close a sound connection with batches in flight, and a client without idempotence would store them twice.
