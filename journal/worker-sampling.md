# Workers sample the nodes

**Decision.** A worker reports to the replicas of its slices' logs, and to a random sample of the other nodes: at least 8, and enough for each node to have 32 of the group's workers.
There is still no coordinator. A worker learns its group's size from the nodes that it samples.

## The problem

Every worker reported to every node: 300,000 connections at Tallyway's size, and 3.3 million at 1,000 brokers. A change in one worker's load went to all of them.
That bought three things, which any replacement must keep: a split's children have workers with no handshake; a new leader already hears from the workers that hold its slices; and no log's delivery depends on another.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Only the nodes that it reads from, and a coordinator that introduces workers to leaders | Every split and failover would wait for a new connection, and a TLS handshake, at the worst moment. On some networks the first packet to a new peer takes seconds. |
| A leader that lacks workers asks other nodes to refer theirs | A group with no workers makes every leader ask for ever. |
| Deterministic subsetting, as in Google's load balancers | It needs the workers numbered 0 to W, which is a coordinator again. |
| A fixed number of random nodes for each worker | With few workers, some nodes have none. |
| **Random samples, sized by the group** | Chosen. A worker keeps a few connections that it does not read from: that is the price of warm standbys. |

The size needs no feedback loop. A worker that samples k of N nodes stands for N / k workers at each, so the sum of those weights is an unbiased estimate whatever sizes the others have chosen (Horvitz and Thompson).
A worker that saw only a node's *count* would have to adjust its sample by trial, in step with a thousand others.

Coverage is by chance: a node has no worker with a probability of about e^-26 at worst. When most of a group dies, the survivors' estimates fall, and they widen their samples within the lease that the dead are waited out for, or a second or two after it.

## What else had relied on hearing from everyone

- **A long call across a change of leader.** Leases name the log's replicas. If leases stop, the worker asks who leads. `sampling.pml` checks that the second suffices without the first.
- **A seek during a long call.** Any leader used to hold the new group back while it heard of the call. Now only that log's leader hears, so it tells the controller. It names the topic, where it used to send one flag:
  so a hung call in one tenant's deleted group no longer holds up another tenant's seek.
- **A split names its children's workers**, whom a child's leader may not know. That leader replaces them at once from its own sample, in one more commit.

## Limits

- One node can share a backlog among only the workers that it has: 32, or eight times its share. Before, it could use 256.
- A worker that is cut off from a *new* leader, and not from the others, needs 0.7 s to learn of it and 1 s to tunnel. It may be taken for failed.

The figures are in [docs/scale.md](../docs/scale.md#in-the-simulation). Tests: `SampledNodesTest`, `ScaleTest`, and an extra group in three seeds of ten.
