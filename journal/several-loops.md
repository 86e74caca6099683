# One loop with helpers, or several loops

[Front loops](fronts.md) have since replaced the reading ahead that this page describes.

**The problem.** A node's loop was its limit: 87% busy in the sale with TLS, and full at under a million messages a second in `bulk`.

**Decision.** A node keeps one loop. While that is over half busy, other threads read, decrypt, encrypt and write for it (`IoThreads`, `ReadAhead`).
**That relieves the sale's loop. It does not bring `bulk` near 2 million a second, and it does not make TLS cheaper.**

Unless a row says otherwise, each figure is one run of a shortened workload on a VM of 32 cores. CPU is in seconds per million messages.

## Where the loop's time went

| share of its samples, at 94f65efa | the sale with TLS | `bulk` at a million a second |
| --- | ---: | ---: |
| polling, receiving and decrypting | 23% | 6% |
| encrypting and sending | 13% | 8% |
| decoding, checking and admitting appends | 14% | 17% |
| applying entries on three replicas, with answers and pages | 17% | 35% |
| making entries | 6% | 7% |

Both runs were overloaded, and their host withheld CPU.

| design | what it can take from the loop | what it costs |
| --- | --- | --- |
| **Helpers for one loop** | a third in the sale, and a seventh in `bulk` | up to 1 ms for a send while the loop is loaded, and up to 4% more CPU in brokers |
| Several brokers in a process | all of it. At 5e4459dc, nine nodes on one machine carried 1.11 million a second, and three 0.56. A skeleton went from 3.3 to 4.5 million with three loops | Each has its own logs, so more syncs, and a thin producer shares fewer packets. IDs, certificates, fences, placement and every view would need a second level. Not built |

The main job gives a broker 5,000 messages a second, and about 50,000 in a sale, so it needs the first. Several nodes with one `machine` name already give the second's throughput, though an operator sees each.

## The sale

| calm host | the busiest loop | other keys' worst second, ms | their median delivery | brokers' CPU |
| --- | ---: | ---: | ---: | ---: |
| TLS, with helpers only for large turns' writes | 87% | 91 | 14 | 42.4 |
| TLS, the first version | 65% | 76 | 17 | 44.0 |
| … under the profiler, on another seed | 69% | 126 | 21 | 47.0 |
| plain, with no reading ahead, at 6fbaf442 | 75% | 48 | | 35.8 |
| plain, the first version, at 6fbaf442 | | 28 | | 35.0 |

**The first version slowed commits.** It also gave peers' writes to the threads, where they and the pages waited behind batches of 128 acknowledgements. In the slow messages' traces a commit took 10 ms, where it had taken 4.
And it judged the load every 10 ms, so a lull between two entries left a quarter of the reads on the loop.
Now only writes of over 256 KB, or to over 32 peers, leave the loop. A batch has 48 sockets, reads overtake acknowledgements, and `Pace` has a memory and two thresholds.

**That version has not been timed on a calm host.** Its host withheld 45 to 53% of the CPU. The worst seconds were 5.1 and 8.7 s with TLS, and 5.8 s without. Our timeout stopped both runs with TLS before their checks had ended, so neither counts as safe.
A smaller sale with TLS, which overloaded five cores as badly, was checked to its end, and was safe.

### What TLS costs

A profile of BoringSSL among 2,000 producers puts about a seventh of its time in the cipher. Most of the rest is at the first touch of the engine, the `BIO`, the `SSL`, its cipher's context, and in `malloc`.
So it is a dozen cache misses, four times for each send and its answer. Fewer packets would lower it. So would a record layer of our own, with its keys in one place; we do not write one, and this kernel has no TLS.

## `bulk`

**The roofline.** A message is about 170 bytes. Its three reads from sockets, its copies and its checksums need about 0.7 µs, and the skeleton's loops took 0.9 in all. Three loops that are 80% busy have 1.2 µs for each of 2 million a second.

Braid's loops took about 3.5 µs in a profile of [`Fat`](trials/several-loops/Fat.java) flat out, with the first two changes below. Of that, 2.0 was for each message: 0.7 to check and admit it, 0.5 to apply it three times, 0.2 each for its entry and its page, and 0.4 to receive.
Nearly a quarter went on looking at lanes: meters 12%, merging 5%, and evictions 5%. The collector also stopped each node for 8 ms in every 93.

| change | by itself |
| --- | --- |
| The leader logs each append's position and its part of the digest, and a run shares its other fields | `Lanes.apply` fell from 26% of the loop to 15%, in profiles of different loads. Side by side in `Fat`, the loops took 4.6 µs without it and 3.6 with it |
| Entries and pages are written from where they are | 3.7 and 3.6 µs in the same trial, which is within its noise |
| Meters and cursors are read more cheaply, with the same results | Watching for heat fell from 7.3% of the loop to 2.3%, in two local profiles of steady traffic, of which the second had half the lanes |
| A frame that is deferred whole is not copied, nor is an entry as it arrives | Not measured |

That side-by-side trial lost half its CPU to the host, and all three clusters were overloaded. An earlier one, on a calm host with cold nodes, disagrees: 3.5 µs with both changes, 3.6 without the first, and 12.5 without the second, which we cannot explain.

**With the first two changes, a million a second still failed:** 2.9 million sends of 19 on a calm host, with the loops 84% busy. It was safe. The final code has run only on the crowded host, where 850,000 failed too.

The load begins at its full rate on cold JVMs, and a producer's buffer holds 1.5 s of it. The backlog then splits lanes, and is read back from disk, so a cluster needs about a third more than the rate in order to recover.
[Refusing after a gap](trials/refuse-after-a-gap/refuse-after-a-gap.patch) would not mend that. Flat out, a node wrote 16,000 appends in vain, among about 4.6 million.

**The benchmark's own cost.** At a million a second the generators' threads took 3.7 cores, which includes `send`, and the history 0.7. The producers' loops took 3.8, the workers 2.1, and the nodes 5.2. So 2 million would need about 30 of the 32 cores.

### The compiler's limits turn intrinsics off

With `PerMethodTrapLimit=0`, a lambda that captures anything is allocated through JNI, and takes 65 ns in place of 6. That was 5% of a full loop, before the changes above.
Side by side on the crowded host, the default limits gave 3.3 µs against 3.6. They stay at 0, [for the sake of a sale's first second](loop-sockets.md#the-compilers-limits-stay).

A young generation of 192 MB made 75 pauses in a sale in place of 238, of the same length. It was [adopted later](sale-costs.md#pauses).

## Each interface

Messages a second, flat out, with three nodes and the client on five cores of a machine whose load was 50 to 80. Trust only large ratios. The command line's times include its start.

| interface | 20 bytes | 10 KB | 1 MB |
| --- | ---: | ---: | ---: |
| a producer | 293,000 | 13,900 | 203 |
| a named producer | 275,000 | 14,300 | 251 |
| the Kafka port, with Java's defaults | 116,000 | **950** | 168 |
| `produce`, with one key | 127,000 | 6,300 | 67 |
| `produce --json` | 185,000 | 4,900 | 47 |
| `consume` | 247,000 | 8,000 | 77 |
| `consume --json` | 148,000 | 5,600 | 54 |
| a handler of one message | 682,000 | 26,500 | 662 |
| … of a batch | 1,255,000 | 26,600 | 484 |
| … asynchronous | 897,000 | 29,400 | 567 |
| … asynchronous, of a batch | 1,128,000 | 25,300 | 562 |
| … on 64 threads | 540,000 | 26,100 | 646 |

Over gRPC, one second of 60,000, 8,000 and 100 messages was delivered with a p99 of 3.9, 1.9 and 0.6 s in Python, and 1.8, 1.2 and 0.4 s in TypeScript. Natively it was about 40 ms.

**The worst gap is the Kafka port at 10 KB.** Such a message fills a batch, and a producer has five batches in flight to a topic's one partition. So its rate is five for each round trip.
Without the clients' naps a warm run carried 1,700 a second, against 1,135, and with no commit pace either, 1,670. So a gateway no longer naps while its writes average over 8 KB. With that rule it carried 1,290, in one run while the machine's load had doubled, which decides nothing.
Most of the gap remains, and needs a larger `batch.size`, or more partitions.

## Wrong guesses

- That appends which follow a refused one keep `bulk` from recovering.
- That whatever leaves the loop is a gain. A commit is a chain of hand-overs, and each one that shares a queue adds to every message.
- That what was left in `bulk` was work for each message. Nearly half was not.
