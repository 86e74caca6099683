The loser of [lingering and batching](../../batching.md): a split key's sends in batches through one relay, which runs on the I/O threads. It applies to commit 31e7f79, with its tests and documents.

`second-try.patch` is the same idea on the later relay, and [lost too](../../relays.md#only-the-hot-key-through-a-relay-on-six-brokers). It applies to the commit that added it.
