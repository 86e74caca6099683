# Waiting for room: the ID is the place in line

**Decision.** A send gets its ID when it is called. Room that is freed is given at once to the sends that have waited longest, and only their threads are woken.

**Problem.** Four bugs had one cause: a send that waited for room had no ID, so what became of it depended on when its thread woke
([one](bugs/waiting-across-a-gap.md), [two](bugs/resume-chain-never-ends.md), [three](bugs/waiting-sends-overtake.md), [four](bugs/refused-out-of-turn.md)).
And every answer woke every waiting thread, under a monitor that the client's loop needs.

| option | why not |
| --- | --- |
| Admit the send at once, and then keep the caller until the buffer has drained | It has no line at all. But a send that times out could not say "not written", and one could fail before its thread has attached a callback |
| The loop admits a waiting send on its thread's behalf | The same race with the callback |
| Wake the first thread, which wakes the next | Either newcomers take the room and the first starves, or every send waits for a wake-up once a line has formed |
| **The ID before the wait, and the room before the wake-up** | Chosen. While there is room nobody is queued for it, so a newcomer never has to wait for fairness |

Only the last was built; the rest is reasoning.

**The monitor.** The Javadoc tells callers to hold the producer's monitor, and only `Object.wait` can release it. Such a thread is woken by `notify`, which HotSpot gives to the thread that has waited longest.
Another thread that gets it passes it on, so the order matters only for speed. A caller that does not hold the monitor parks.

**Measured.** 10,000 virtual threads each sent 10 kB through the default buffer, with three nodes on the same three cores. One run of each:

| | saved | time | another topic's longest wait |
| --- | --- | --- | --- |
| one thread sends them all | 10,000 | 4.1 s | 0.5 s |
| every answer wakes all, as before | 10,000 | 6.1 s | 1.7 s |
| only the next is woken | 10,000 | 2.6 s | 0.5 s |

An earlier run of the old code had saved only 2,803 in 61 s. That collapse did not recur on these three cores.
