# An hour of chaos

`./braid bench chaos --minutes 60 --seed 7`, on real processes, at commit 9a84d5e. That is well before the last fixes, and the
machine was shared with builds and other tests (load 45 to 130 on 32 cores).

**Safe.** 329 faults, some overlapping; 181 splits and 485 merges; 10,908,202 messages sent and 10,908,180 acknowledged. The
checker found no violation of promises 1 to 4 or 7.

**Not timely.** The longest wait for an acknowledgement was 51.6 s, and keys that were not excused waited as long. That breaks
promises 5 and 6. Lanes also peaked at 497 from 12, far more than the load needed.

**The cause, most likely.** The run's history is gone, but its faults follow from its seed. Faults 226 and 227 wipe a follower's disk for 4 s and, 2 s in, kill a
random node for 45 s. If the two share a log, it has one trusted replica, and [must wait](../restarted-replicas.md) until the second is back: 45 s, and a start that takes 6 s
or more on a starved machine. The checker takes off only the time for which two are *down*. `OverlapTest` acts this out. So a repeat with this seed may wait
45 s again. That is two failures, which promise 5 does not cover; [a hunt](../failover.md) found no other long wait.

## The second hour
The same command, on the code of 58946bf: before the last restructuring and the last few fixes. Three builds with all their tests ran beside it.

**Safe.** 345 faults; 10,908,074 messages sent, none failed, and no violation. Lanes peaked at 72, not 497, after 25 splits.

**Not timely.** The longest wait was 46.3 s, as forecast above. One in a thousand of the sends that were not excused waited 17 s.

**Two troubles of the rig.** A test's cluster took node 7's port while that node was down, so it failed to start four times, and the run
reports problems. (The test failed too: each cluster refused the other's nodes, as it should.) Nothing reserves a port for a node that is down.
And the runner hung at the very end, [stopping its processes](../bugs.md), until we killed the nodes by hand; it then checked the history.

## The 46 s, traced
The report and the progress lines of that hour had survived. They settle it (the report counts faults from 1, so these are its 227 and 228):

| at, s | |
| --- | --- |
| 2236.5 | Node 8 is wiped. It starts again about 4 s later |
| 2238.1 | Node 6 is killed, for 45 s. From this moment a tenth of the quiet sends go unanswered, while the rest take 5 ms |
| 2283.1 | Node 6 starts. Between 2286 and 2288 all 4,777 are answered |

That is 48.5 s, less the 2.2 s for which both were down. Those sends are 0.17% of their class, so they are its p99.9 too. The first hour has the same stall at the same two faults.
The log had one replica that was sound, one that was dead, and one that was empty: no majority, and [nothing safe to do](../failover.md#the-516-s) but wait.

**The report was wrong to hide that.** It took a node for up as soon as its process was launched. It now lists each outage and its cause, and counts a restarted replica only once its node
answers and could have heard from both others (`Majorities`). That excuses more time than before. But it excuses fewer sends, only those of the stopped logs, and a chaos run now **fails** if any
other wait is over 5 s, where it used to judge no time at all. That looser figure has [a name of its own](../test-changes.md#the-second-reading-of-these), and `timely` does not use it.

## The third hour
The same command, on 10efafc, before the round's last fixes. Builds and tests ran beside it, at a load of up to 150 on 32 cores.

**Safe.** 345 faults; 10,907,981 messages sent, none failed, no violation, and no node crashed. The double fault is now named as an outage of 43 s.

**It failed, as not brief.** After all seven nodes were killed, a write waited 5.6 s beyond the outage, against 5. They were starting cold, on a starved machine, with 85,000 sends waiting.
And they took that backlog for overload, and made 62 more lanes in four seconds. [That is fixed](../relief.md).

## The fourth hour
The same command, on 49188f4, alone on an 8-core VM. One change to noticing a sale, one to redirects, and the removal of a rule for hand-overs came after it.

**Safe.** 352 faults; 10,908,176 messages sent, none failed, no violation, and no node crashed. Lanes peaked at 73. The double fault was an outage of 42 s, as before.

**It failed again, and in the same place**: 5.5 s beyond the outage, against 5, after all eight nodes were killed as a sale began. So the needless seals were not the whole cause.
The nodes took 4 s to serve, and then 5 more to clear 60,000 waiting sends on cold code. Each was also rehearsing, for 2.6 to 4.5 s, on the same eight cores.
A node that already has real work could put its rehearsal off. [It now does](../cold-nodes.md). Promise 5 does not cover the loss of every node, but the run's own bound does, and it stands.

Six times a restarted node found its console's port taken, and served without a console. We did not find what had taken it; [the likeliest way is closed](../cold-nodes.md#the-consoles-port).

## The fifth hour
The same command, on 04ae3f0, the last code. A first try, on an 8-core VM, was lost unread with the machine that watched it. The second was held to 8 cores of a calm machine;
the whole of CI ran on the other 24 for its first six minutes.

**It passed: safe and brief.** 380 faults, 17 of them the killing of every node; 10,907,799 messages sent, none failed, no violation, and no node crashed. Lanes peaked at 77.
No write waited more than **1.95 s** beyond an outage, against 5.5 s before, and no console's port was taken in 314 starts.
Some of that gain may be the host's: [a calm one matters more](../cold-nodes.md#after-an-outage) than our changes did.

**It was not timely**, as no chaos run has been, since faults overlap. One write waited 5.9 s: a follower was wiped, and 1.2 s later its leader was cut off one way.
The empty replica had to hear from both others, so the log stood until the cut healed. The 45 s double fault of the earlier hours stopped no log this time.
