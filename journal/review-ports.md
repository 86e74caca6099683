# A review of the gRPC and Kafka ports

**Decision.** Memory stays charged until the work that holds it has ended, and not only until its stream or connection has. Three bugs broke that rule, and are fixed.
A fourth, a late Kafka batch, [was fixed afterwards](kafka-port.md#a-batch-that-its-client-has-given-up-on).
The reviewer wrote none of the code, had half an hour, and found no way to lose an acknowledged record or to act as another principal.

## Findings

Each test failed before its fix, and has a control that passed.

| trigger | effect | cause | now |
| --- | --- | --- | --- |
| A Kafka producer starts slow searches on a topic of 1,000 lanes. It then sends batches with old sequences, 2 KB each and 7 MB unpacked, and hangs up after each | **The node exits with `OutOfMemoryError`**, within 9 s. The right to produce is enough | Closing released the connection's memory, but its records stayed in the `RecordFinder` until the search ahead of them ended | The finder charges for what it holds. `AbandonedWorkTest` |
| A Kafka producer names 256 new topics in a request, hangs up, and repeats | After 350 rounds, one write took 6.8 s, and 0.05 s in the control. That was the same principal's, but the queue is shared by all | A lookup cannot be cancelled, needs a handshake, and was no longer charged | It is charged until it ends. `AbandonedWorkTest` |
| A gRPC client sets its HTTP/2 receive window to 0, and leaves a 1 MiB request unfinished on each stream | 40 streams held 40 MiB of a budget of 8. By default a principal gets about 550 streams, and a node has 256 MiB of direct memory | The gateway ended the stream and stopped charging. But gRPC reads on until the status is written, and that waited behind a response | A stream that sends over a window after its end is reset. `GrpcMemoryIT` |
| A Kafka client gives up on a batch, and sends later ones elsewhere. Then the first gateway wakes | "authorized" is stored after "captured". Kafka would refuse it. Shown with a raw client, and not with a stock one and a real freeze | Each epoch is its own named producer, so a new one fences nothing. Within an epoch, a passed number that is not found is stored again, on purpose | The epoch is in the number, and nothing is stored again after its request's timeout. `LateBatchTest` |

**A wrong guess:** that the lookups would use up the node's sockets. The dialer's limit on handshakes held them under 450, and made a queue of them.

Two sentences in the docs promised too much, by reading. A batch that is in flight when its right is revoked is rejected, and may be partly stored.
And a gRPC stream that holds nothing always reads one more request, which for 1,000 small records is four times its own charge.

## What held, by reading

- **No loss through the floor.** The Kafka port acknowledges only a store, a matched fingerprint or a record that it has read back, whatever the client calls itself. Sequences stop at 2^30, before they wrap.
  The TypeScript and Python producers begin every stream with all their unacknowledged sends, in order.
- **Leases.** `begin_by_millis` is bounded by the handler's timeout as well as by the leases, and delay only makes it earlier. Both workers check it just before the handler, and an ended stream returns no slice that has a batch out.
- **Rights.** `on-behalf-of:` counts only beside a node's certificate, and the gateway builds it from the authenticated principal alone. `Reauthenticate` accepts only a token of the same principal.
  `RequestHead` can only refuse: a request that passes it is checked again in full. A search reads as the node, but matches only IDs of the caller's own.
- **Decompression** goes into one fixed buffer for each thread, and Snappy's declared length is checked first.

## Not reached

- Whether a stranger who never reads its socket can make gRPC hold a window for each refused stream, during its 10 s.
- Whether tiny HTTP/2 frames can pin large read buffers.
- All principals' searches share the node's limit on calls. The first finding's test used it up, so one tenant can probably make another's search give up, which stores a duplicate.
- How the stock clients order their retries was taken from [the port's page](kafka-port.md), and not checked against their sources.
