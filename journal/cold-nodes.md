# Cold nodes

**Decision.** A restarted node warms up only while its machine has a core to spare, or after 20 s.
It takes no log back until it has.
A producer with a long backlog opens its window to a 64th of it in one step.

**The problem.** Two fault tests failed on JVMs that had just started. In [the hour of chaos](runs/chaos.md#the-fourth-hour) a write waited 5.5 s beyond the outage,
after all eight nodes were killed. In [the audit](runs/audit.md), a hand-back made one second miss promise 6.

## After an outage

We cut that event out: eight nodes and the chaos load on eight cores, all killed for 5 s as a sale of 7,500 a second began. That leaves 75,000 to 95,000 sends waiting,
where the hour had 60,000. The machine was shared, so we also counted each thread's CPU, in the 10.5 s after the launch:

| CPU seconds | loops | C2 | C1 | clients | starting the JVM | sockets and disks | warm-up | idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 15.9 | 18.1 | 12.4 | 7.8 | 6.0 | 10 | 7.4 | 4.0 |
| after, at its best | 18.6 | 14.0 | 10.3 | 9.6 | 5.0 | 12 | under 2 | 11.8 |

The nodes answer 3.7 to 6 s after their launch, which ends the outage, and elections end within about a second of that. Then three things took the time.

- **The warm-up** took a fifth of the machine just then. A restarted node now warms up only while the machine has a core to spare (`SpareCores`), or once it has waited 20 s.
- **Hand-backs** came 7 s after the launch, in the midst of the backlog. They now wait for the warm-up.
- **Producers' windows.** They doubled from one, at 130 ms a round trip, and halved for a cold loop's stalls. For up to 2.6 s, each of 60 producers had 1,300 sends waiting and under 64 in flight.
  The lane saved too little to look hot, so its split came late. A `Window` now leaps once, to a 64th of its backlog. A crowd of producers with short backlogs starts as slowly as before.

| longest wait beyond the outage, s | runs (* the host stole over 5 CPU seconds) | |
| --- | --- | --- |
| before | 8.5, 6.6; and 1.3 in a calm spell | |
| no warm-up at all | 5.8* | |
| warm-up on spare cores | 4.0, 4.8 | |
| either of those, and C2 at a low priority | 3.7, 5.2 | no gain that we could see |
| spare cores, and a leap of an eighth | 4.8*, 6.4; with low priorities, 5.1, 4.9 | |
| **spare cores, and a leap of a 64th** | 3.6, 4.4*, 4.3; and 0.7 in that spell | kept |

All were safe. These are few runs, and the host matters more than our changes: in the calm spell a JVM started on half the CPU time, though none was stolen in some slow runs either.
Only two pairs were run in turn: 6.6 and 4.3, and 1.3 and 0.7. The later ones also have [the fix for shedding](relief.md#when-every-broker-is-slow).

**Wrong guesses.** That the rehearsal was all of it. And that a wider window must be quicker: with an eighth, the cold leader took up to 2 s to tell some producers
of its split, apparently because `Redirects` counts turns of a loop that was now slow; and the children had split again by then.

**What is left.** On a busy host the margin is about a second in this case, which is about the worst that chaos can draw. The compilers still take over a third of the machine, and only
[the JDK's ahead-of-time cache](idleness.md#the-start) would change that. Children that clear a backlog often split again as "held up", and their sends are then made twice.
In a container, `SpareCores` counts the whole host's threads, so a node on a busy host waits its full 20 s.

## A hand-back

We logged each step on real processes: four nodes on eight cores, at 2,000 messages a second.

| ms | before, three hand-backs | after, two |
| --- | --- | --- |
| from the leader's decision until the heir has it and asks for votes | 8, 6, 7 | 2, 3 |
| the heir syncs its term | 8, 5, 3 | 1, 2, for the request's way |
| the voters sync theirs, and the first entry commits | 15, 12, 7 | 8, 6 |
| from leading to the first acknowledgement | 31, 23, 10 | 7, and no traffic |
| **in all** | 62, 46, 27 | 18; and 11 until it led |

- **The heir no longer syncs before it asks.** Each change of term is three syncs, and the heir's and the voters' came one after the other. It now counts no vote until its own is
  synced, which is all that Raft needs. Other candidates still sync first, or one with a slow disk would take the votes that a sound one needs.
- **The rehearsal includes a hand-over**, whose classes used to be loaded on the loop, with the log stopped.
- **A node is given no log until a second after its rehearsal.** On a small machine that ran until about the seventh second, when the hand-back was due.

The two later hand-backs came 15 and 25 s after the restart, not 7, so some of the gain may be that alone: `SpareCores` was then too timid, and now takes longer turns.
We had meant to wait until the compiler was idle. At this load it never was. A gap between a node's hand-backs was not built: two that were 50 ms apart did not overlap.
On separate machines a rolling restart then [kept within 27 ms](runs/audit.md#after-the-fifth-round), though two hand-backs to a starved machine missed.

## The console's port

The runner reserved it, but only against other clusters. If the kernel's range for outgoing connections reaches that low, one of them can be given the port of a node that is down.
With such a range we saw just that, and saw a bound socket that never listens prevent it; `Ports` now keeps one. We do not know that VM's range, so this is only the likeliest cause.
