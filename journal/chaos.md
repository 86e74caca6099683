# An hour of chaos

`./braid bench chaos --minutes 60 --seed 7`, on real processes, at commit 9a84d5e. That is well before the last fixes, and the
machine was shared with builds and other tests (load 45 to 130 on 32 cores).

**Safe.** 329 faults, some overlapping; 181 splits and 485 merges; 10,908,202 messages sent and 10,908,180 acknowledged. The
checker found no violation of promises 1 to 4 or 7.

**Not timely.** The longest wait for an acknowledgement was 51.6 s, and keys that were not excused waited as long. That breaks
promises 5 and 6. It was not traced: the starved machine, restarts that wait for a second replica, and the election storms and
stalls that were fixed later could each cause it. Lanes also peaked at 497 from 12, far more than the load needed.

The hour should be repeated on the latest commit and a quiet machine.
