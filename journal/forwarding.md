# Forwarding, with no duplicates

**Decision.** The input's log commits a handler's outputs with its progress, and its leader then stores them as a named producer would. [The manual](../docs/forwarding.md) has the promise.

## The problem

A fraud service reads one topic and writes another. Two kills of its worker left 156 second copies, since a redelivered message is sent again under a new ID.
A handler that throws when its send fails can also stay stuck for ever: the failure pauses the output's sub-key in its producer.

Each output should be stored once, and in its input's order, through crashes, hand-overs and splits of either topic. Three facts make that hard:

- Calls end out of offset order, since other sub-keys overtake a slow one.
- A handler may make several outputs, for several lanes.
- A redelivery may make other outputs: a score changes, and the verdict goes to another key.

## Options

Only the last was modelled. The objections to the others are by reasoning.

| option | result |
| --- | --- |
| The worker sends, under [a mirror's watermarks](mirror.md) | An overtaker raises the watermark, and the output of the call that it overtook is dropped |
| The output's lane keeps a mark for each input sub-key, above a committed floor | Overtaking is safe. But an output that differs goes to a lane that has no mark, so both versions are stored. A crash between two outputs mixes two calls' results |
| The worker writes one envelope to a topic in between, under its input's key, and a copier unwraps it | The first envelope wins, so it is right. It needs those marks, a second topic and a second process |
| A transaction over the input's and the outputs' logs | Readers of the output must wait behind an open one, which breaks promise 6 |
| **The input's log commits the outputs with the progress, and relays them** | Chosen. Each output is written twice, and is later by one commit |

## The rules

The model calls an output queue an outbox, and has one for each lane.

1. `forward` only adds an output to the call. A call that throws, or whose message is parked or skipped, has none. So no producer is paused, and nothing can stay stuck in the worker.
2. A report carries the outputs of exactly the messages by which it advances `handled`. An overtaker's outputs wait in the worker until then.
3. The log commits the advance and the outputs in one entry, and only if the advance begins at the committed offset. That alone decides which call counts, so a late worker needs no fence.
4. The outputs are numbered in the lane's outbox. The leader sends them in that order, as a named producer would, and commits how far they are saved. [Dead letters](poison.md) travel that way now.
5. A group has finished a lane only when its outbox is empty. So a child's outputs follow its parent's.
6. An outbox outlives a seek and its group's deletion. A message that a seek delivers again is forwarded again.

[forward.pml](../testing/models/forward.pml) holds in 1.4 million states. It finds a loss, a repeat or a reordering without rule 2, 3, 5 or 6, without the watermark, or if a relay goes on past a send that has no answer.

It has no split of the output's topic: `named.pml` shows that watermarks follow one. It has a message that is parked, but not its release, nor a group that passes a stuck sub-key.

## What building it settled

No option in this table but the chosen one was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where the bytes wait | In the log's state, on the heap and in checkpoints. So retention and compaction need not know of them | A hidden lane has no bound but the disk, but needs an index, trims and quotas. A worker must be stopped at some bound anyway |
| One queue for what | A group and an output topic, in each log | One for each lane makes a watermark row for every pair of an input lane and an output log, and small calls |
| How progress waits | Outputs have their own request. All other reports stop before the first output that is not committed | Outputs inside `Progress` would make a report that may be lost into one that may not. Delivery's code would change for every group |
| Who fences a late worker | The grant, as for any progress. A repeat's outputs are left out by their offsets | Rule 3's offset alone is not enough once slices are cut |
| The bound | The leader delays its answer, and a slice has one request at a time | Credit counts inputs, and a small input may have a megabyte of outputs |
| Rights and quotas | The node that has the worker's connection judges each request, as it would an append | Judging at the output's leader would strand outputs that are committed |
| Deduplication | A named producer's watermarks, with a producer for each term of the input's log | Dead letters' sequence numbers belong to one lane, and do not follow a split. One producer for all terms would lose outputs after a rollback, where this repeats them |
| Whose watermarks | Those of the group's owner | One owner for all would let a tenant stop the others' forwarding, by making and deleting groups |
| Overtakers, when a slice is returned | They are called again | Their outputs would have to be committed with the reslice, in a command of any size |
| A deleted output topic | Its queues are dropped, and its workers stop | A queue that waited would hold its lanes' children for ever |

Dead letters and outputs share the calls between leaders (`LeaderCalls`), and the way into the intake. Dead letters keep their own message and numbering, since format 5 has those.

Three other things had to wait for outputs: a lane's retirement, the ranges that a passed lane frees, and the progress that a mirror is told.

## Planted bugs

Twelve were planted, one at a time, each under the simulation class that should see it. Nine were caught. These were not:

| bug | what is known |
| --- | --- |
| A checkpoint leaves out the queues | The test's segments closed before its outputs were committed. `StuckOutputsTest` is now stricter, and catches it |
| A call between logs is one frame, however long | `ForwardingIT` found this bug, but `aBacklogOfTinyOnesGoesThrough` passes with it |
| A new term's outputs do not wait for the last term's | `ForwardingFaultsTest` misses it. It needs a new leader that has a queue, and takes more outputs |

## Speed

[`Speed.java`](trials/forwarding/Speed.java), at 866ff4fd. Three nodes and the client shared three cores and one disk of a busy VM, with about 1% of its CPU stolen. One batch worker read inputs of 100 bytes and uneven keys.
The two ways ran in turn, and each run is listed. No output was repeated or out of order.

| | `forward` | a producer in the handler, which waits for its receipts |
| --- | --- | --- |
| a backlog with outputs of 100 bytes, thousands a second | 37, 65, 57 | 31, 40, 37 |
| the same with outputs of 64 KiB, MB a second | 35, 42, 52 | 70, 63, 64 |
| at 2,000 a second, from a send to its output's delivery: p50 in ms | 37, 37 | 21, 23 |
| the same: p99 in ms | 124, 84 | 49, 50 |

The third pair of latencies was cut off. These runs are short, and each client starts cold.

Our reading, which was not traced: small outputs gain because the handler does not wait for a commit. Large ones lose because each is written twice, and an output takes three commits in place of two. **The p99 misses promise 6's 50 ms here,** though that is for one hop, and this is two.

Not measured: a full-size sale, how near the limits of the disk this is, and what a slow call costs its overtakers. `ForwardingTest` shows only that they wait for it.

## What waits, and where

An output waits in its worker until every earlier message of its slice is handled. So with `concurrency`, a slow call delays the outputs of the calls that overtake it, for up to `handlerTimeout`. If the slice then changes hands, those are called again.
If a topic refuses outputs, each log holds about 2 MiB of the group's, and each worker up to half of its `bufferBytes`. Committed outputs outlive their worker, a seek, their group and their input's topic. A sealed lane's children wait for its outputs.

## Wrong guesses

- The design missed that a report of a failure counts as progress up to its message. It now waits behind the outputs before it.
- Twenty-nine simulations passed, and then the first run on real processes stopped a node. A call between logs had 2,048 outputs, and a frame of appends takes 1,024. No simulation had had a backlog of small outputs.
- A slice's progress rises when its outputs are proposed, so a group's lag was 0 for one commit before they were in any queue.
- A gateway of fb4bf858 ignores fields that it does not know. It would acknowledge a batch and drop its outputs, so a client looks for its topics in the binding first.
