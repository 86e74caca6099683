# A runner and a checker that are hard to fool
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
