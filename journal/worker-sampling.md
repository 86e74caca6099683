# Workers sample the nodes

**Decision.** A worker reports to a sample of the nodes, and to the replicas of the logs that it reads. The sample is 16 nodes, or as many more as give each node 32 of the group's workers.
There is still no coordinator. In a cluster of up to 16 nodes, every worker reports to every node, as before.

## The problem

Every worker reported to every node: 300,000 connections at Tallyway's size. A change in one worker's load went to all of them, so it was sent at most every 0.9 s.
A leader trusts its own note of a move for only 0.4 s. So leaders acted on old counts, and were still moving slices 8 s after a group had started.

Hearing from everyone bought three things, which had to be kept: a split's children have workers with no handshake; a new leader already hears from its slices' workers; and no log's delivery depends on another.

## Options

Only the last was built, first in d4f5477 and now again.

| option | why not |
| --- | --- |
| A coordinator introduces workers to leaders | Every split and failover would wait for a TLS handshake |
| A leader that lacks workers asks other nodes for theirs | A group with no workers makes every leader ask for ever |
| A fixed number of random nodes | With few workers, some nodes have none |
| **Random samples, sized by the group** | Chosen. A worker keeps some connections that it does not read from |

A worker that samples k of N nodes stands for N / k workers at each. So a node can estimate the group's size whatever sizes the workers have chosen, and needs no feedback loop.
It advises a size, and the worker follows the median advice.

The order of a worker's nodes is a rendezvous hash, so a node can compute it. A worker is therefore sent only its own nodes, and no lanes. In d4f5477 each fetched the whole list.

## What each change gains

`./braid sim scale 100 300`, at 300 brokers and 300 workers. One run of each, since the simulation is deterministic. The broker's CPU is real, from a busy machine.

| | before | samples | and asking twice |
| --- | ---: | ---: | ---: |
| kinds of workers' frames that outgrow the cluster, counted in each step | 11 | 3 | 0 |
| slices moved in a group's first 5 s, for each 100 lanes | 207 | 93 | 36 |
| and in the next 3 s | 36 | 0 | 0 |
| a new group has read every lane, ms | 101 | 147 | 97 |
| an idle broker's CPU, ms a second | 14 | 4.1 | 4.7 |

The last column's figures, but for the first, are from a later commit that also has the cheaper controller.

*Asking twice:* of workers that start together, the first are told that the group is small, and dialled most nodes. Now a worker sends its status again, and grows only if the advice stands 50 ms later.
Workers that start one by one still pass through large samples: by calculation, about 43,000 dials for Tallyway's 1,000.

`sim crowd calm --lanes 67 --seconds 4` charges 5.61 packets a message with the statuses to 270 far nodes, and 5.25 without them.

## What else had relied on hearing from everyone

- **A long call across a change of leader.** Leases name the log's replicas. If leases stop, the worker asks who leads, once in 0.7 s.
- **A seek during a long call.** Any leader used to hold the new group back while it heard of the call. Now only that log's leader may hear, so it withholds its report to the controller.
- **A split names its children's workers,** whom a child's leader may not know. That leader replaces them from its own sample, in one more commit.

`SampledNodesTest` fails without the question or without the withholding, and so does `sampling.pml`.
On 24 real nodes that shared three cores, 60 workers went through a split and a killed leader at a low rate, and the checker found the run safe.

## Limits

- One node can share a backlog among only the workers that it has: 32, or sixteen times its share. Before, it could use 256.
- When nearly all of a group dies at once, the survivors widen their samples only after the dead have been silent for 1.5 s.
- A worker that is cut off from a *new* replica that leads, and not from the others, needs up to 0.7 s to learn of it and 1 s to tunnel. That leaves under half a second for two handshakes, so on a starved machine it may be [taken for failed](bugs/late-tunnel-to-a-new-leader.md).

## Pages, progress and leases: three trials that lost

With 750 messages a second in each lane, that `sim crowd` run sends 0.136 pages, 0.032 reports of progress, 0.020 statuses and 0.017 leases for each message.
We had expected 0.3 pages. But a commit takes about 10 ms there, and a lane has one page for each. Leases leave in the same turn as a commit's pages, and statuses in the same turn as progress.

| | pages | progress | all packets | delivery p99 in the last two seconds, ms |
| --- | ---: | ---: | ---: | --- |
| as it is | 0.136 | 0.032 | 5.614 | 50, 60 |
| a worker that keeps up reports only at its tick ([patch](trials/paced-pages.patch)) | 0.135 | 0.027 | 5.624 | 52, 62 |
| a slice gets a page at most every 15 ms (the same patch) | 0.066 | 0.031 | 5.550 | 59, 67 |

A report that is left out is replaced by a bare TCP acknowledgement. Halving the pages saves 1% of the packets, and adds 7 to 9 ms to the figure that matters most.

**Giving a worker lanes of one log** would let its pages share a packet, with no delay. At two lanes a worker, that could save about as much as the pacing. [The trial](trials/grouped-moves.patch) had 60 nodes, 400 lanes and 200 workers, which joined 15 ms apart.

| | pairs of a node and a worker | moves |
| --- | ---: | ---: |
| as it is | 395 | 934 |
| a leader moves several slices to one worker | 369 | 4,861 |
| and first gives all of its slices to one | 365 | 6,808 |

Sixteen leaders choose the same empty worker at once, and what they must then take back parts the pairs. When the workers joined together, the last design never settled.
Letting only a worker's first node group its slices would avoid that. It was not built.
