# Who should lead, and how soon

**Decision.** Each node times pings to three peers, on connections of their own, and reports how fit it is to lead.
A leader whose peers are all late gives way, but only to a replica whose peers are not.
Lateness counts for nothing while either loop is stalled, or while a flood explains it.

**The problem.** Nothing was ever lost, but the [audit](runs/audit.md) and the [hour of chaos](runs/chaos.md) found waits. We rebuilt each as a
case that asserts simulated time (`SlowNetworkTest`, `NodesTest`, `OverlapTest`). All times here are simulated, unless they say otherwise.

## A leader on a slow network

With 200 ms of delay, or 10% loss, heartbeats still arrive, so it led for ever, and deliveries took 6.1 s. The hard part is to know that
the fault is its own: slow followers, a busy machine and a network that is bad for everyone all make commits slow too.

| option | against it |
| --- | --- |
| time Raft's own round trips, and hand over on trial | They include the followers' disks. Nothing says that the next leader is better, so a bad network flaps. With two followers to choose from, 10% loss stalls one commit in a hundred, while clients feel one in ten |
| ask the kernel for each socket's round trip and resends | Blind to a busy loop, which is good; but Linux only, and blind to proxies |
| **echoes, on connections of their own** | Three more connections a node, and 60 small round trips a second while it has work |

Only the last was built. Each node times echoes from three peers, and tells its leaders its `Standing` with every acknowledgement. A leader whose
peers are all late gives way, and only to a replica whose peers are not. An echo counts for nothing if either loop has been late. The leader is gone within 2 s of
a delay and 5 s of losses, and gets its log back once it has been clear for a few seconds. Once, on real processes behind a proxy that added 200 ms, it was gone in 1.1 s and
back 5.0 s after the mending. 

**Wrong guesses.** We thought that followers would always notice a loss everywhere before a leader gave way. Losses come by chance, and in 7 seeds of 20 they
did not; so losses must now last 2 s. And one late echo, from a partition that had healed, put off a hand-back for 5 s.

### Why it failed in the audit

A leader with 10% loss led on in two audits of three. We guessed at chance, or at stalls of the VMs. Four more trials on separate machines, with
each node's echoes logged, showed that it was **the sales**: the audit's loss begins with one.

- A node that a sale had just come to marked its late echoes as excused, though its network was coping. Its prompt ones still counted, so it seemed to prove the leader's network good.
  It now excuses them only while its own echoes are late too; and two late peers are enough, whatever the third says.
- The leader took a sale of 1.2 MB a second for the cause of its own losses. While most echoes are prompt, it now takes 2 MB. That is only a better guess: a full queue drops packets just as a bad cable does.
  At first we raised the floor for all lateness, and a narrow network's flood went from leader to leader (`ReliefTest`).

| 10% loss at a leader | before | after |
| --- | --- | --- |
| separate machines, four trials of 8 s: it gave way after | never, 2.9 s, 8.0 s, never | 4.8, 3.1, 3.3, 3.1 s |
| simulated, in a sale, 40 runs: it gave way within 5 s in | 0 | 39 |

With 72 ms of delay as well, echoes go half as often, and it took 5.4 s (`OverlapTest`). An echo is now prompt only under 50 ms, and when none is, 2 s of doubt will do. (Three late echoes
would not: a network that slowed for everyone then moved every lead.)

No node gave way without cause in those trials, nor in 49 simulated runs with stalling nodes, or with losses everywhere.

## A hand-back to a connection that is backing off

After an 8 s cut, TCP next tries at 12.6 s, but the log comes back at 11. A producer used to hang up on a silent leader as it followed the lead elsewhere.
That missed one whose sends had just failed at their deadline, so that it had nothing to move.

Now a link that falls silent is probed, and abandoned if that is unanswered for 3 s (`Link.probe`). That one rule replaced two. `TCP_USER_TIMEOUT` would do it in a line,
but only on Linux, and not when it is the node's answers that are stuck. On separate machines a producer stalled for 0.7 s after two partitions of four before, and after none of four since.
The simulator had not seen it because its cuts did not back off; in `HandBackTest` they do.

The same change ranks a producer's relays once, by when each last failed. Putting "could not reach this node" above "was silent" made a flooded log
recover later than `OverloadTest` allows.

## Elections on a busy machine

The tests that a stalling node is *not* taken for a slow network failed, but never because of the echoes. They had found two older bugs.

- A disk was slow if no tick had seen it prompt for 500 ms. To a loop that has stalled, every sync looks late, so it handed over. It now counts ticks.
- A follower answered only after its sync. When both followers' disks stalled for 700 ms, as a shared disk does, the leader stepped down. They now say at once
  that they are `Syncing`; and a replica whose disk has just been slow is not handed the lead.

A third came later. When one machine carries every node and stalls, each woke to find its peers silent, and called an election. Raft's clock now counts at most
150 ms of any gap between a replica's own tasks. A replica that was not listening has learned nothing about the others.

## A leader that is known to have gone

Every millisecond without a leader comes back as a burst of resends, on a survivor that now leads two logs. So `EarlyElection` cuts the wait short when there is evidence.

| the longest wait of its keys | before | after |
| --- | --- | --- |
| its process ends, and its port refuses | 736 ms | under 250 ms; the election came about 0.1 s after a real kill |
| it hears nobody, steps down, and canvasses | 1,371 ms | under 1,200 ms |
| it is paused, cut off or loses power | about 0.8 s | the same |

At first a closed connection was evidence enough. A test that resets connections then elected new leaders, so it now takes a refused redial.

## Catching up

We ran `failover-at-peak` at half its rate, on real processes, once before this change and once after. The machine's host took up to 28% of its
time in the second run, and unaffected keys were at 25 to 130 ms with no fault in force; so these are hints, and both runs missed.

| unaffected keys' p99, ms | before | after |
| --- | --- | --- |
| a paused node wakes, and catches up | from 72 to 298 | from 24 to 39 |
| a node is killed at the peak | from 82 to 155 | from 31 to 30 |
| a node restarts, and catches up | from 38 to 201; from 24 to 78 | from 56 to 81; from 39 to 82 |
| the sale's leader is killed as it splits | 94 | 1,217 |

A follower that had been away was sent a megabyte at a time, as fast as it could take them. It now gets a quarter of that, at 25 MB/s (`CatchUp`), unless commits
need it. A restart still shows, but there a new JVM shares the machine with all the rest.

The last row is not about catching up, and these runs came before any remedy for it. A new leader started with empty meters, and did not know that the lane was about to split. It split 0.5 s after
its election in one run, and 1.2 s after the kill in the other, by when the sale had built a backlog that its children's neighbours felt.

## Planned changes

On real processes, at 20,000 messages a second with nobody excused, we added a node, stopped another for good, added one more, drained one, and restarted three.
The simulator had passed all of these, since computing and deleting are free there. Each column is one run, with the fixes so far; all were safe.

| worst second's p99, ms | at first | slow removal; lanes wait | leads wait too |
| --- | ---: | ---: | ---: |
| an ordinary second | 21 | 14 | 13 |
| a new node | **79** | 40 | 43 |
| a replica is replaced | 40 | 30 | under 25 |
| a drain | **128** | 28 | 30 |
| a rolling restart | **58** | **78** | **75** |

- A new node was given lanes a second after it started, in the midst of compiling. It now gets neither lanes nor leads for 7 s, unless a leader has nobody better.
- Deleting a replaced replica held up every sync on the disk, for 10 to 30 ms a segment. Its files are now shaved 4 MB at a time.
- We expected the wait to mend the rolling restart too, and it did not. In all three runs a node was handed two logs at once, and one of them took three terms to settle.
  A voter whose candidate is slow stood itself at its next heartbeat. It now waits out the first election, as it did any later one. That cause is inferred. Since then a rolling restart on four machines, under the audit's lighter load, [kept within 28 ms](runs/audit.md#results) (run 29).

## Faults at splits, merges and drains

Each workload ran once, on real processes, while other measurements had priority on the machine. `faults-at-splits` struck 13 times and was safe, but **not timely**: a write
waited 12 s. In the two bad spells every log was slow at once, with no broker at fault, and a node took 15 s to get ready; so we blame the machine, but have not shown it.
`faults-at-drains` was safe and brief (1.7 s at most), and missed promise 6 (1.5 s in its worst second).
`faults-at-merges` was safe, and not timely: the struck keys waited 0.9 s at most, but others up to 6.0 s. All three need a quiet machine.

The auditor then ran each once at baa391f, unchanged, alone on an 8-core VM that stayed over 60% idle on average.

| workload | commit | messages | safe | longest write | quiet keys' worst second |
| --- | --- | ---: | --- | ---: | ---: |
| `faults-at-splits` | baa391f | 1,268,718 | yes | 812 ms | 30.8 ms |
| `faults-at-merges` | baa391f | 1,426,597 | yes | 783 ms | **54.5 ms: a miss**, cause not traced |
| `faults-at-drains` | baa391f | 1,794,317 | yes | 808 ms | 40.7 ms |
| `faults-at-splits` | 04ae3f0 | 1,268,738 | yes | 793 ms | **147 ms: a miss** |
| `faults-at-merges` | 04ae3f0 | 1,426,589 | yes | 819 ms | **96 ms: a miss** |
| `faults-at-drains` | 04ae3f0 | 1,794,317 | yes | 764 ms | **62 ms: a miss** |

The miss at baa391f came 7 s after a wiped node's restart, in a sale, which is about when it would have been given its log back. That half of the workload, cut out and run once on 32 cores
after the changes above, had a worst second of 36 ms.

All 39 faults struck. The long waits did not come back, which fits starvation; but the code had changed too, so it is not proof.
`faults-at-drains` says little about delivery: its group is paused so often that 85% of deliveries are excused.

Each ran once more at 49188f4, on such a VM. All were safe, failed no send, and no write waited over 0.9 s. `faults-at-drains` passed (48 ms). `faults-at-splits` had one bad second
of 200 (60 ms), 8 s in, as the first killed node was starting again. `faults-at-merges` had two of 270 (51 and 68 ms), in the cold nodes' first sale, before any fault.

At 04ae3f0 each ran once again, on such a VM. All were safe and failed no send, but **all three missed promise 6, and were worse than in either run on such a VM before**.
The first two had a crowded host, and no older code ran beside them.

| workload | CPU stolen | bad seconds | when |
| --- | ---: | ---: | --- |
| `faults-at-splits` | 10% | 26 of 200 | 5 while a disk was full. 21 while a restarted or added node was starting or warming up, or just after its hand-back. Three warm-ups overlapped, each waiting 15 to 20 s for a spare core |
| `faults-at-merges` | 8% | 18 of 270 | 16 before any fault, with no node warming up. One during a warm-up, and one at a hand-back, just after another node was killed |
| `faults-at-drains` | 0.5% | 2 of 265 | 62 ms before any fault, when all six nodes' syncs stalled together for 45 to 67 ms on their one disk. 53 ms as a leader was killed |

Only the stalled disk is a cause that the logs show; the rest is what else happened at the time.

**Was it a regression?** We ran `faults-at-splits` on the code from before [the changes for cold nodes](cold-nodes.md) (e9e8620) and on 04ae3f0, in turn, on each of three such VMs. All six runs were safe.

| VM | old: the number, ms | stolen, s | new | stolen, s | brokers' CPU, s a million: old, new |
| --- | ---: | ---: | ---: | ---: | --- |
| 1 | 37.9 | 5 | 41.5 | 41 | 382, 488 |
| 2 (new first) | **56.6** | 48 | **50.7** | 11 | 541, 544 |
| 3 | **61.2** | 3 | **54.8** | 3 | 450, 472 |

So we see none in latency: on eight cores, either passes one run in three. But `hot_recovered_s` was 0, 5 and 0 for the old and 5 each time for the new, which we did not trace;
and at this light load an entry's longer header shows, as 1.49 disk bytes for each of payload against 1.45.

On 32 calm cores the three missed too, with 90, 109 and 82 ms, but only as [that machine's disk stalled](runs/round-one.md#a-disk-that-stalls-every-two-minutes). Every other second was within 15 ms.
There `failover-at-peak` passed with seeds 2 to 5, at 16 to 31 ms. **Seed 1 failed**, with 121 ms at the time of the stall. A second run of it, made to get logs, gave 22; that does not undo the failure. No write waited over 1.3 s.

## The 51.6 s

[Confirmed](runs/chaos.md): a restart while a second replica was down. We hunted for any other long wait with 200 single faults and 200 overlapping pairs, of 11 kinds, during
a sale. No write waited more than 1.3 s after a pair had ended. In a single fault the longest was 1.5 s, or 3.7 s on a network that was up to a second late.

We looked for a way to let the leader's word alone do for a restarted replica. It is not safe: the other two may have elected a leader and committed, unknown to it,
just before one went down and the other was restored from a copy. Dropping a silent replica from the voters at once would close that hole, but then the loss of either
that is left stops the log for good. We kept the wait.
