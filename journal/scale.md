# What grows with the cluster

The figures are in [scale-figures.md](scale-figures.md). This is how they came about.

## Found by the survey
`./braid sim scale` times one machine's tasks and counts its bytes, at several sizes. Before and after, at 100 and 300 brokers:

| what | before | after | why |
| --- | --- | --- | --- |
| the idle controller's CPU, ms a second | 301; 4,231 | 10; 24 | Each review searched every node for every replica, and copied the list of logs in each comparison: cubic. It now searches only for a replica whose node has two more than the emptiest. |
| slices moved in 3 s in an idle group, for each 100 lanes | 139; 139, for ever | 0.3; 0.3 | Every leader chose the same lightest worker from news a second old, swamped it, and all fled to the next. Each now picks from a random share of the workers, and sheds by chance. |
| the controller's longest task in creating a topic, ms | 21; 198 | 2; 6 | It encoded the same update for each node. |
| peers that one broker sent to | 44; 75, and rising to all | 8; 14 | Districts, below. |
| writes after a zone lost power, at 100 | some never saved | saved in 2.2 s | A producer with both relays in that zone was stuck. |

Every node also sent every worker the list of nodes at each change. Now about 16 of them do.

**Wrong suspects.** The scans of the whole directory in `Housekeeper`, `Replicas` and `MetadataCache`, those of all workers in `GroupMembers`,
and a producer's whole map each grow with one thing, and are small at 1,000. They stay.

## Relays: districts, not two homes
The design gave a producer two homes, each relaying to every leader. That bounds a producer's connections, but makes every pair of
brokers talk, each at a rate too low to batch. The budget of 32 connections was already there, so a producer now spends it: nodes
fall into 32 districts by ID, and one random node of each relays to the rest. Up to 32 nodes this is the direct way, and beyond
them there is no cliff: at 64, half the sends still go straight. The price is 2,100 producers' connections on each of Tallyway's
brokers, where two homes would have cost 130.

A relay that does not answer for itself is avoided for a second, through whichever home spoke last, and replaced if it stays silent.
The first version could not replace a silent relay at all: each resend reset the timer that would have. `RelayTest` failed on that
before the change. When a send goes again, and whom a stalled producer asks, are in [overload.md](overload.md).

### Relays that go together
| keys whose own leader is well (`LostRelaysTest`) | before | after |
| --- | --- | --- |
| a zone of 96 nodes loses power: sends over 50 ms, of 12,000; the longest | 505; 624 ms | 6; 89 ms |
| one of two relays is cut off from its peers: the longest | 1,285 ms | 22 ms |

A producer could hedge only three times at once, and a zone takes ten of its homes. It now saves up enough for half of them, at the same one a second.
Asking every home at once who is alive would find them sooner, but nearly doubles the packets of a cluster that is only busy.
A producer that is mostly idle also went on asking one dead home who led, for 3 s. It now distrusts a home that leaves a question unanswered; only the survey shows that.
The relay that was cut off answered `Busy` once its queue was full, which kept its producers on it. It now says that only of a node that is reading.

### Connections
A new node tried its seeds in turn, though only the first three know of a new cluster. It now asks those each time, and one more. Connections to seeds close after 2 s
idle; those of relays, and of peers in a cluster of over 32, after a minute. For the idle controller's time, see [idleness.md](idleness.md).

## On real machines
- **Resending after 20 ms collapsed the first relayed sale.** Once the cluster was merely busy, every send went twice: 400,000 a second
  were offered and about 270,000 saved. Each producer may now start one early resend a second. The next run, on more machines, saved about
  350,000 and still fell behind, so the cause is reasoned and the cure only partly shown.
- **A split took half of its candidates after 10 ms.** That was tuned on one machine. Between machines a first connection takes longer, so
  children doubled up while twenty logs had none, and one write waited 39 s. It now waits up to 30 ms for a log for each child. The next
  run had one each, and its longest wait was 1 s. `SpreadingTest` holds this, and `RelayTest` the rationing.
- **Wrong guess: one broker a machine would cure the tenth.** It was worse, because of that split.
- **Wrong guess: the half failed only for want of load machines.** Theirs were the full tunnels, but a third with plenty of them collapsed
  in another way: see [overload.md](overload.md).
- A run's fault is made on the victim's own machine, which must come to the same victim as the runner. So on several machines `leader:KEY`
  is the lane at the middle of the key, and not the busiest. They agreed in both runs.
- **Before that work,** three runs of the tenth had worst seconds of 307, 510 and 582 ms. Relayed it never caught up, twice; nor did a half, or a third.
- **Wrong guess: a wider split would pass the tenth.** With 24 lanes in place of 14 the busiest broker took 35,000 packets a second in place of
  51,000, and the worst second went from 187 to 148 ms; but on other machines, whose differences are as large. Eight cores in place of four do not
  help, since each of the tunnel's processes uses one. What is left is packets: three for each message, one of them a bare TCP acknowledgement.
- **A split that heard from no other log** kept its children, and nothing moved them: see [relief.md](relief.md).
- **The tenth again, on the mended code** (runs 7 and 8; 60 VMs of 4 cores, 41 core-hours): cold at the full rate, with a leader killed at the peak. No send failed, none waited a
  second, and the only changes of leader were the kill and its hand-back. The tunnels had room, but stolen time kept other keys over 50 ms even before the sale.
- Sixty nodes and 20,000 producers on one shared 32-core machine drove its load to 240. That run was safe, and measured nothing else.

## The early runs on separate machines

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
| 1 | `tallyway-tenth`, before [the work on overload](overload.md) | 30 + 20 | 44.8 M | 0 | 511 | 187 | 78 |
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
