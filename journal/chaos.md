# An hour of chaos

`./braid bench chaos --minutes 60 --seed 7`, on real processes, at commit 9a84d5e. That is well before the last fixes, and the
machine was shared with builds and other tests (load 45 to 130 on 32 cores).

**Safe.** 329 faults, some overlapping; 181 splits and 485 merges; 10,908,202 messages sent and 10,908,180 acknowledged. The
checker found no violation of promises 1 to 4 or 7.

**Not timely.** The longest wait for an acknowledgement was 51.6 s, and keys that were not excused waited as long. That breaks
promises 5 and 6. Lanes also peaked at 497 from 12, far more than the load needed.

**The cause, most likely.** The run's history is gone, but its faults follow from its seed. Faults 226 and 227 wipe a follower's disk for 4 s and, 2 s in, kill a
random node for 45 s. If the two share a log, it has one trusted replica, and [must wait](restarted-replicas.md) until the second is back: 45 s, and a start that takes 6 s
or more on a starved machine. The checker takes off only the time for which two are *down*. `OverlapTest` acts this out. So a repeat with this seed may wait
45 s again. That is two failures, which promise 5 does not cover; [a hunt](failover.md) found no other long wait.

## The second hour
The same command, on the code of 58946bf: before the last restructuring and the last few fixes. Three builds with all their tests ran beside it.

**Safe.** 345 faults; 10,908,074 messages sent, none failed, and no violation. Lanes peaked at 72, not 497, after 25 splits.

**Not timely.** The longest wait was 46.3 s, as forecast above, but we did not check that it fell at those two faults. One in a thousand of the
sends that were not excused waited 17 s.

**Two troubles of the rig.** A test's cluster took node 7's port while that node was down, so it failed to start four times, and the run
reports problems. (The test failed too: each cluster refused the other's nodes, as it should.) Nothing reserves a port for a node that is down.
And the runner hung at the very end, [stopping its processes](bugs.md), until we killed the nodes by hand; it then checked the history.
