# The first runs on many machines

These are of the first round's code, with 32 districts and relays on the node's loop. Full size was safe, but broke promises 5 and 6.
[What grows with the cluster](../scale.md) has the reasons, and [docs/scale.md](../../docs/scale.md) the present figures. Each is a single run.

## On separate machines

VMs of 4 cores (8 for the brokers of runs 4 and 5, and of the first table's first three rows), one broker to each, without TLS.
All their packets pass through a software tunnel, whose two processes take up to a core each and fill up long before the broker's
loop does. Processors differ between VMs, and up to 50% of a VM's time was stolen. Times are milliseconds.

### The same load on each broker
5,000 messages a second, 67 producers and 7 workers for each broker. CPU is the brokers' own, over 15 s, without the tunnel's.

| brokers | messages a second | CPU s per million | acknowledged p50 | quiet worst-second p99 |
| --- | --- | --- | --- | --- |
| 3 | 15,000 | 121 | 9.2 | 39 |
| 10 | 50,000 | 129 | 12 | 54 |
| 30 (run 4, before its sale) | 150,000 | 124 | | |
| 30, relayed (run 5, likewise) | 150,000 | 143 | | |
| 30 (run 7, likewise; newer code, other machines) | 150,000 | 84 | | |
| 30, relayed (run 8, likewise) | 150,000 | 101 | | |
| 300, relayed (run 6, likewise) | 1,500,000 | 130 | | |

### The sale
Each has the whole sale of 250,000 a second. *Short* is 30 or 40 s of warm-up and 75 s, in place of 45 or 60 and 180.
*Relayed* at 30 brokers is three connections a producer, which gives districts the size of Tallyway's.

| run | what | broker + load machines | sent | not acknowledged | longest wait | quiet worst second | hot p99, delivered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `tallyway-tenth`, before [the work on overload](../overload.md) | 30 + 20 | 44.8 M | 0 | 511 | 187 | 78 |
| 2 | short, relayed; 12 lanes on 8 logs | 30 + 20 | 26.8 M | 0 | 35,281 | 1,036 | 19,530 |
| 3 | short; 25 lanes, on run 2's machines | 30 + 20 | 26.8 M | 0 | 1,224 | 1,204 | 132 |
| 4 | short; 24 lanes | 30 + 30 | 26.8 M | 0 | 232 | 148 | 69 |
| 5 | short, relayed; 23 lanes | 30 + 30 | 26.8 M | 0 | 399 | 305 | 107 |
| **6** | **`tallyway`, short: 300 brokers, 20,000 producers, leader killed** | 300 + 124 | 183.6 M | 2.3 M | never | never | 15,794 |
| **7** | **`tallyway-tenth`, leader killed for 20 s** | 30 + 30 | 44.8 M | 0 | **886** | **200** | **178** |
| **8** | **short, relayed, leader killed for 20 s** | 30 + 30 | 26.8 M | 0 | **460** | **177** | **72** |

Runs 2 to 6 were made as that work went on. Run 7 is of 10efafc, and run 8 of a5342f9 with what became 7cc89c2 and 0bc6eeb. Each made one split, and
no broker had to shed a lane, so relief has not been seen on real machines. No run fetched a map. Relaying costs 15 to 20% more of the brokers' CPU than going direct, doubles the median, and needs a quarter of the files.

### What breaks first
- **The tenth: the machines' network.** A probe ran beside each run. In runs 1 and 4 no machine paused for 45 ms and no sync took that
  long, but a bare UDP echo between two machines did, in 15 and 21 of the seconds. The tunnels of run 4's brokers were 80 to 92% busy at the peak.
  In the second of the split, the splitting broker also retransmits about 300 packets, as it refuses 2,000 producers at once.
  In runs 7 and 8 the tunnels were under 70% busy, but up to half of a VM's time was stolen, and an echo took 45 ms in 80 of 180 seconds, and in 40 of 75.
  Other keys were often over 50 ms before the sale began.
- **Run 2: three brokers with two hot lanes each.** It fell behind and caught up, with no election. A large split now takes more
  logs, and a lane leaves a broker that cannot keep up.
- **Run 6: the tunnels, and then Braid.** It saved about 1.5 million a second, and 1.7 at the peak. The tunnels of 13 brokers lost links
  or stopped answering under load, and the generator lagged by 113 ms. The load began at its full rate on cold nodes, so two large
  merchants' first splits heard from one other log, or from none, and their lanes stayed on brokers that could not take them. Two million sends waited until their deadline.
  Other keys' p99 was 1 s.
  The killed leader was replaced in 0.33 s, and the longest wait of its keys was 4.5 s. Of 37 changes of leader, 25 were in the log that had kept its children, and they did not spread.
  A broker peaked at 592 MB and 4,610 files. An earlier try on the same machines never started: one load machine timed out while connecting.

### Three hundred real brokers, at a low rate
Six to a 4-core machine, with 2,000 lanes, 200 workers and 20,400 producers on 30 more; 6,000 a second, and a sale of 20,000.
The cluster was ready 7 s after its first process started. A broker peaked at 248 MB, 48 threads and 3,301 files.
20,000 producers slept through six splits and woke together: 22,244 redirects, **no map fetch**, and none lost of 1.3 million.
Other keys' p99 was 12 to 18 ms, but 1,425 in the worst second.

### Extrapolated, not run
At 1.5 million a second and about 400 bytes a message, 24 hours of
retention is 520 GB on each broker. No run lasted five minutes. The run of 300 brokers at a low rate is from before the work on overload.
