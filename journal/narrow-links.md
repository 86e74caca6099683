# A retry adds no load to a full link

**Decision.** A producer resends only what its connection is known to have delivered. A leader keeps in flight, for each slice, only as many bytes
as have arrived in the last 250 ms. So a full link queues a fraction of a lease, and carries no copies.

**Problem.** At 25 to 60% of a link's capacity, one burst or pause left a client behind for good. Both ends took silence for loss, and filled the link with copies of what was
still queued on it. Leases also waited behind megabytes of pages, and had expired when they arrived. In `SlowWorkerLinkTest`, lags of 3,072 and 3,163 messages had become 13,589 and 1,047 after 75 s,
where the link needs 7 s. Both now end under one second's traffic.

**Producers.** A `Reach` follows the sends on their connection, so its answer proves that they have been read. Backoff alone was rejected: a send that is really lost twice would then miss promise 5.

**Workers.** Three options were weighed, and only the last was built.

| Option | Verdict |
| --- | --- |
| Shrink the worker's credit by its receive rate | Credit also covers what waits for the handler, so a slow batch handler would starve itself |
| AIMD on the age of leases as they arrive | A lease also waits for a commit, so the signal is noisy; and it comes after the first burst, which is the harmful one |
| **A congestion window for each slice, clocked by `Progress.received`** | It needs no measure of delay and no coordination: the windows of all slices, from all nodes, add up to 250 ms of whatever the link carries |

At first a pack took a slice in slow start for a slow one, and left it behind, which cost a second scan (1.29 times the bytes, against 1.10). It now waits for that round trip.

**Limits.** Each slice may always have 32 KiB in flight, so a worker with hundreds of slices on a link of a few Mbit/s still queues too long. With a round trip over 250 ms
the window does not grow beyond that. A leader still resends pages after 1, 2 and then every 4 s without proof that they were lost, but only that window of them.
