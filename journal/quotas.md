# Quotas for each principal

## The problem

A cluster runs for years beside other teams' topics. Limits were for each topic, so [an owner of several got several](bugs/no-quota-by-principal.md), and nothing limited a team's rate.

## Where quotas are kept

| option | why, or why not |
| --- | --- |
| In the controller's metadata, with a command | One copy, but a second place for who may do what, and new stored changes |
| **In the file of rules** | Chosen. It is already on every node, reread each second, and kept under version control |

## A rate for the whole cluster

| option | result |
| --- | --- |
| The whole quota on each node | An earlier attempt: 3 MB at 200 KiB/s took 17 s into one lane, and 6 s into twelve |
| An even part on each node | Not built. On 300 nodes, a topic of one lane would get a 300th |
| **Parts that follow what is offered** | Chosen. With a quota of about 190 messages a second and 2,000 offered, the simulator saved 187 into one lane and 191 into twelve |

Each node sends the controller's node one small message a second, and gets one back. With no quota in the rules it sends none, and a frame costs two more comparisons.
The node that a client is connected to judges a whole frame, since only it knows the principal. Stored bytes are reported by log, or a failover would count them twice.

A refusal was chosen over pausing the socket. A producer takes a silent node for a failed one, and sends copies through relays.

## Wrong guesses

- **That `Busy` would do as the refusal.** A leader counts a send that was retried twice as the slowest possible. So a throttled team made its logs look overloaded: its lane was moved six times in 14 s, and it got 140 messages a second.
  `OverQuota` starts a round that does not count (`Rounds`).
- **That a node which is offered nothing needs no part.** After a lane moved there, it refused everything until the next totals.
- **That a leader could add up an owner's topics in its own log.** They were in other logs, on the same disks, and the second one took all but 3 kB. It now counts all of its node's replicas.

## Does a team at ten times its quota delay another?

In the simulator, `PrincipalQuotaTest` requires the other team's p99 to stay within 2 ms of what it is beside a team within its quota.

`bench/quota/run` measures the same on real processes, in phases of 10 s that alternate. Three nodes with TLS and both clients shared three cores of a crowded host, with the data on tmpfs.

| the team offers, with a quota of about 1,000 a second | it gets | payments' median, ms | payments' p99, ms |
| --- | ---: | --- | --- |
| 900 | 900 | 1.9, 4.3, 7.4 | 10, 45, 45 |
| 10,000 | 1,565 | 2.1, 2.5, 2.4 | 13, 17, 18 |

So any effect is less than that host's noise. It has not been run on a quiet machine, nor without the quota.
The team gets over its quota because each phase begins a new flood, and until the first totals arrive every node allows nearly the whole quota.
