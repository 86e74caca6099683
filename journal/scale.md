# What grows with the cluster

The figures are in [docs/scale.md](../docs/scale.md). This is how they came about.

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
