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

The hour should be repeated on the latest commit and a quiet machine.
