# Front loops

**The problem.** Sockets and TLS are over half of what a thin message costs, and a node is one thread. [Its I/O threads](several-loops.md) made the system calls, but the loop still polled every socket, prepared and finished each job, and touched each connection four times for a send and its answer.
With TLS it was 70% busy at 45,000 messages a second, where a broker of the harder target needs 83,000.

**Decision.** While the node's loop uses over half a core and has many packets to read, clients' sockets move to other loops, which poll, decrypt, cut frames, encrypt and write. The node's loop takes and gives whole frames. Reading ahead by I/O threads is gone.

[Later runs on 32 cores](helpers-by-need.md) changed when they begin and end.

## The design

- **A socket moves whole,** as the node's loop comes to read it: its TLS engine, its half-read frame and its backlog. The same `NettyConnection` then runs on the front, so there is one way to work a socket. The broker holds an `AcceptedConnection`, which stays.
- **Only after its second frame.** A peer has been expedited by then, so commits cross no further thread. One that is expedited later is called back.
- **Messages, and no locks.** Each way has one `Mailbox`, with a batch a turn. Three things are shared: a connection's count of drained bytes, the totals of slow clients, and the scale of the limits.
- **Fairness twice.** A front shares its time among principals, and the node's loop shares its own, each by the old deficit round robin. Frames wait by connection, and not by principal, since a tunnel or a relay changes its principal in mid-stream.
- **Credit before reading.** A principal may have 256 KiB waiting from each front, with 64 bytes added for each frame. Past 1 MiB on a front, only a principal with nothing waiting is read, and past its part of 32 MiB nobody is. The rest stays in the kernel.
  The node's loop handles a principal's deferred work before its frames, so that work still holds its sockets back.
- **One bound on slow clients.** With a share for each loop, a quiet node would have had a fifth of its room. So the totals are atomic, each loop publishes when its stalest client last moved, and the loop that has the stalest is woken to cut it off. Past nine eighths of the bound, a loop cuts its own without waiting.
- **A hang-up waits for the node,** which closes the socket behind its replies to the last frames.
- **A late front is the node's lateness.** The node asks each front every 20 ms how long its sockets have waited, and an unanswered question counts too. Otherwise a starved front would cost workers their leases.
- **To take a socket back,** the node holds its orders, asks for it, and carries them out once it has come. It reads nothing more from it until the inbox is empty.

## How many

`io-threads` is the most: half the cores, up to four. One is used for each 10,000 reads a second, or for each 0.4 of a core that the fronts take. A front with over nine eighths of its share of sockets gives some back, and they move on.
None is used under 10,000 reads a second. A loop's load is its CPU time (`CoreUse`), since one that is only waiting for a core gains nothing by another thread.
All sockets come back when the loads of the node's loop and its fronts add up to under a half, or the reads fall under 5,000, over about a second. A socket is read at least once in each stay: `FrontsTest` found one that moved to and fro unread.

| option | result |
| --- | --- |
| Fronts always own the sockets, as the prototype's did | Not built. Every send and answer would wake one more thread, however idle the node |
| All four fronts whenever the loop is loaded | Built first. On a crowded machine a node looked loaded at 5,000 a second, and took 264 µs a message against the old 212. Each front had too few packets to nap, so it probably woke for every one |
| As many as the load needs, whenever the loop looks loaded | Right on eight cores. On three that were full, a node at 2,000 a second used a front, which took 52 to 56 µs a message and saved the loop nothing |
| That, by CPU time | No better. The sockets had moved while the crowd connected, and the loads never fell far enough to bring them back |
| **That, and only from 10,000 reads a second** | Kept. At 2,000 no front was used |

## What it gains by itself

Producers with TLS send to one leader of three nodes, with data in memory, under [the trial's rig](trials/cores). Only `net` differs. The machine was shared. CPU is all three nodes', in µs a message, and each cell has before and after.

**With cores to spare:** 4,000 producers, and eight cores for everything. One run of each, before the last two rules above were added.

| thousands a second | the nodes' loops | in all | the leader's loop | median delivery, ms | p99 |
| ---: | --- | --- | --- | --- | --- |
| 2 | 241, 231 | 393, 381 | 27%, 27% | 4, 4 | 8, 7 |
| 15 | 38, 34 | 62, 56 | 36%, 32% | 8, 8 | 15, 13 |
| 30 | 36, 22 | 73, 53 | 68%, 36% | 14, 10 | 31, 19 |
| 45 | 23, 15 | 51, 40 | 68%, 38% | 38, 12 | 72, 20 |
| 60 | 19, 12 | 41, 32 | 73%, 41% | 76, 16 | 145, 38 |

Fronts were used from 30,000. **The host was slower in the first run's last three steps:** its producers, which had not changed, took 14 to 59% more. So the fall in total CPU is not shown, and a part of the loop's is noise. The prototype had taken a quarter off the loop.

**Two later pairs, in turn and with the final rules, gained much less.** Other jobs shared their cores.

| thousands a second | the nodes' loops | in all | median delivery, ms | p99 |
| ---: | --- | --- | --- | --- |
| 2 | 391, 354; 393, 372 | 675, 584; 620, 615 | 8, 5; 6, 6 | 41, 9; 13, 18 |
| 15 | 51, 55; 48, 47 | 103, 102; 110, 103 | 15, 10; 10, 12 | 37, 17; 19, 32 |
| 45 | 23, 23; 21, 21 | 53, 55; 58, 57 | 17, 20; 16, 20 | 135, 66; 46, 72 |
| 60 | 19, 18; 18, 18 | 44, 36; 52, 48 | 57, 225; 42, 55 | 245, 450; 88, 125 |

Each cell has both runs before, and then both after. So by themselves fronts take about a tenth off the loop at 45,000, for 7% more CPU in all, and shorten the tail near the ceiling. At 60,000 the loop saves little, and the node takes a quarter more, partly since the old one was behind and shared its packets.

**With none to spare, fronts lose.** 2,000 producers, and three cores for everything, though each node was told that it had eight. Simulations of lower priority shared those cores.

| at 20,000 a second | in all | median delivery, ms |
| --- | --- | --- |
| before | 59, 53, 69 | 18, 14, 25 |
| after, in turn with those | 58, 69, 61, 84 | 34, 27, 180, 120 |
| after, with the final rules | 76 | 135 |
| with `io-threads` at 1, as on a real machine of three cores: before; after | 62; 64 | 18; 21 |

The loop there ran for 36% of the time and waited for up to 50%. A burst over half a core moved its sockets, and they stayed. We did not trace why the median then rose so far.

## What later steps can build on

- **A loop for each replica.** Frames reach the node as events that name their connection, and replies leave as orders. A log's loop can have its own mailbox to each front, once a connection's replies need no order between logs.
- **Reading a surge last.** Credit and turns both go by a queue's name, and a queue can be closed. A surge's connections can be charged to a queue of their own, or be given a front of lower priority.

## What is left

- A node that shares full cores with other processes should keep its sockets, and may not. Giving them back whenever the loop waits for a core would also do so when a host steals time, where fronts may help.
- Sockets are dealt by count. A few very busy ones may share a front, and its large writes delay its other sockets. Writing is charged to no principal, as before.
- A front's own code first runs when the node is first loaded. The rehearsal has no real sockets.
- The simulator has no fronts. `FrontsTest` moves sockets to and fro in mid-frame, and the real-process tests were run once on [a build that moves them all the time](trials/fronts/always-moving.patch).
