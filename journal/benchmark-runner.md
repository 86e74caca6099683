# A runner and a checker that are hard to fool

**Decision.** Verdicts come only from the history of what clients saw, sharded by sub-key as it is written.
The generator keeps the workload's exact rate, even at a cliff.
Network and disk faults are injected inside the node, through its ports.
Every claim about Braid comes from `bench`, so the question at each step was how it could flatter the broker.

## Decisions
**Orders without blurring the cliff.** Opening orders at the workload's rate and spreading their events over 2 s turns a cliff into a 2 s ramp,
which is 50 times the warning that the splitter needs. Cutting time into 2 s windows keeps the rate, but then no order straddles a boundary,
and order across a split goes untested. We open orders at the mean rate of the span ahead and place events in proportion to the rate: exact, and
with no boundaries (`Schedule`, `TrafficTest`).

**Shard the history as it is written.** The alternative was one log per process and a sorting pass, which writes everything twice. Blocks tagged
by sub-key shard need no pass, bound the checker's memory, and let several machines each check a share. Only parents-first spans shards, and it
needs just the first and last delivery of each lane. Measured on 7.4 million messages: 535 MB (72 bytes each), checked in 5.6 s on a busy 32-core machine.

**Verdicts come from the history alone.** Live counts and the broker's own lag only decide when to stop waiting. A stored message that a group
never got counts as `lost`, since as a mere infinite latency of the hot key it would have passed.

**Faults on the network and the disk are injected inside the node,** through the ports. Firewalls and device mappers need root, and cannot
tell a peer from a client on one port. The price: the kernel's own behaviour under those faults is not tested here.

## Proof that it can fail
`SafetyTest` doctors a history for each violation. On real processes, rolling back all three disks of a cluster (more than Braid promises to
survive) gave 44,486 lost, 775 reordered, 1,090 gaps and 2 stored twice, each with its messages named.
Its first real catch was two gaps in `faults-at-splits`: the client reported a doomed send's failure 0.3 s late, and a later send overtook it.

## Wrong guesses
- One generator thread for 60,000 a second. A Kafka `send` wakes the producer's own thread, and on a busy machine cost up to 100 µs: the generator
  ran 71 s late, which would have been charged to Kafka. Each target now says what one thread can offer.
- Kafka 4.4's new consumer protocol crashed a worker in a rebalance ("No current assignment for partition"). The targets use the classic one.
- `faults-at-splits` first had keys that shared a starting lane. One split then fired two triggers. Distinct lanes do not
  rule that out: a broker that splits quiet lanes after a stall once fired `wipe` and `corrupt` together.
- A package named `target` was hidden by the ignore file, and the first push did not compile.

## A cheaper generator, and a fairer Kafka
**Problem.** The generator shares the brokers' machine. At 280,000 a second it was 4.8 ms late, and in Kafka's runs 7 to 48 ms.
Its hottest method sifted a priority queue of two seconds of events, which every collection also had to copy.

**What changed,** all at once, so the shares are not known. The schedule is a wheel of numbers. Threads record into blocks of their
own, which one thread shards and writes past the page cache. Agents use the parallel collector with a large young generation, and
collect once in the warm-up. There are fewer generator threads, which sleep 0.3 ms at least, and outrank others where the user may ask for that.

| load | generator lag p99, ms | |
| --- | ---: | --- |
| 280,000 a second | 1.6 | its threads take 0.8 cores, where they took 2.4 |
| 400,000 for 9 s | 3.9 | 1,409 before, on a busier machine |
| 400,000 for 22 s (`bench/workloads/generator.yaml`) | 7.7, 60 | the brokers fell 12 and 21 s behind |

So the generator keeps up at 400,000 only while the brokers do. Once they stop answering, its producers hold every send,
and a collection that took 10 ms takes 100 and more.

**Kafka** keeps up with the same generator, and 10,000 sends a thread. What remains is its own: 200 producers' threads take 11 cores.
On short sales a linger of 20 ms gave 143 ms, 40 gave 125, and 28 with 8 KB batches 113. Followers that fetch every 2 ms, with fewer
I/O threads, cut `steady`'s CPU from 503 to 436 s a million. Compiling untaken branches, which helps Braid, did nothing for it.

**A wrong guess:** that the workers' handler was too small to need warming. In one run it began so slowly that 37 quiet lanes split at once.
It is now rehearsed, since a workload fixes its cost. A user's cold handler is still the split policy's to withstand.

## One machine picks the victim
In a spread run each broker host used to work out `leader:KEY` for itself. They could not agree on the busiest lane, so it meant the
middle one, which after a split is an easier fault. Now only share 0 picks. `bench/spread` strikes through `REMOTE`, which also brings it
the nodes' seals; where machines may not reach into each other, the hosts ask share 0 whom it picked. Both ways ran on one machine, with three
hosts on loopback addresses: a triggered kill fell about 50 ms after its seal began, so later than in a local run. Neither has run on separate machines.
