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

**Wrong suspects.** The scans of the whole directory in `Keeper`, `Replicas` and `Follower`, those of all workers in `Team`,
and a producer's whole map each grow with one thing, and are small at 1,000. They stay.

## Relays: districts, not two homes
The design gave a producer two homes, each relaying to every leader. That bounds a producer's connections, but makes every pair of
brokers talk, each at a rate too low to batch. The budget of 32 connections was already there, so a producer now spends it: nodes
fall into 32 districts by ID, and one random node of each relays to the rest. Up to 32 nodes this is the direct way, and beyond
them there is no cliff: at 64, half the sends still go straight. The price is 2,100 producers' connections on each of Tallyway's
brokers, where two homes would have cost 130.

A relay that is slow for 20 ms is avoided for a second, through whichever home spoke last, and is asked a question that it can
answer by itself. If it does not in a second, it is replaced. The first version could not replace a silent relay at all: each
resend reset the timer that would have. `RelayTest` failed on that before the change.

A stalled send used to ask the log's other replicas who leads every 150 ms. By arithmetic, 20,000 producers behind one dead leader
would then send each follower 66,000 questions a second. They now ask their own relays three times in four, and back off.
