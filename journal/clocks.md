# Wrong clocks, and clocks that move

**Decision.** Producers stamp sends with the median of the nodes' clocks, which they get in `Welcome`.
A node's clock stands still within each task, as the simulator's does.
Forgetting producers by the slowest clock has since been replaced by [a log's uptime](log-time.md).

## Whose clock forgets a producer

*Since replaced by [a log's uptime](log-time.md), all but the median in `Welcome`.*

**The problem.** A lane forgets silent producers, and then refuses any stamp from before that horizon. This is safe whatever the
clocks say. But a send that is refused so, after an answer was lost, can only end as "unknown". Two seeds in 100,000 got there in
under a second. In 6058 the stamp came from the producer's own slow clock. In 94215 a node restarted 55 minutes ahead, was elected,
and moved the horizon at once: so "a lane remembers for 2 minutes" was not true, for any producer. We had guessed that it hurt
only new ones.

| Option | Against it |
| --- | --- |
| Trust a refusal that comes within the window, by the producer's own clock | A suspended producer would store a second copy. "Once" must rest on no clock |
| Ask each log for its clock before the first send to it | A round trip for each of 20,000 producers and 300 logs; and a later jump is still missed |
| Spread the fastest clock to every node | One node set to 2099 would stop every log from forgetting, for good |
| **Forget by the slowest clock, and stamp by the median** | A clock that is far behind makes its peers remember producers until it is put right |

**The choice.** Nodes already read each other's clocks in `Welcome`, so nothing was added to the wire.

- A leader forgets by the slowest clock among the nodes that it is connected to, and not at all in its term's first window.
- A client is welcomed with the median of those clocks.
- A producer sends nothing until it has been welcomed.

Each of the four rules has a case in `WrongClocksTest` that fails without it alone.

**The fix blinded the seeds.** Fast leaders had been their way to a forgotten producer: refusals as too old fell from 568 of 1,000
seeds to 1, and a planted bug that ignores the horizon was caught by 1 of 500, not 13. Shorter windows did not bring that back. Now each
seed has a producer that hears no answer until the faults end: 35 of 1,000 reach the refusal, and 8 of 300 catch the bug.

**What is left.** A node that has just started, and has reached no peer, welcomes with its own clock. Retention and a group's
starting time still follow the leader's clock, and a lane that a fast leader wrote to or sealed is retired that much later.

## A clock that moves within a task

**The problem.** A node crashed in a sort whose key followed the clock. The simulator's clock stands still within a task, so it had
tested a kinder machine than the real one. The first fix read each key once, in the two sorts that we knew of.

| Option | Against it |
| --- | --- |
| Let the simulated clock creep between readings | It would hardly have found this: the sort checks its keys only from 32 items up, and seeds are small |
| **Hold the node's clock for each task** | What a task is told is late by as long as it has run. That is no worse than a pause, which every rule already survives |

So the node's loop now behaves as the simulator's does, and the first fix and its test are gone. Clients' loops are not held: they
run the application's callbacks, which may wait for time to pass, and a worker must check its lease by a running clock.
