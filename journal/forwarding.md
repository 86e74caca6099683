# Forwarding, with no duplicates

**This is a design and its model. Nothing of it is built.**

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

1. `forward` only adds an output to the call. A call that throws, or whose message is parked or skipped, has none. So no producer is paused, and nothing can stay stuck in the worker.
2. A report carries the outputs of exactly the messages by which it advances `handled`. An overtaker's outputs wait in the worker until then.
3. The log commits the advance and the outputs in one entry, and only if the advance begins at the committed offset. That alone decides which call counts, so a late worker needs no fence.
4. The outputs are numbered in the lane's outbox. The leader sends them in that order, as a named producer would, and commits how far they are saved. [Dead letters](poison.md) travel that way now.
5. A group has finished a lane only when its outbox is empty. So a child's outputs follow its parent's.
6. An outbox outlives a seek and its group's deletion. A message that a seek delivers again is forwarded again.

[forward.pml](../testing/models/forward.pml) holds in 1.4 million states. It finds a loss, a repeat or a reordering without rule 2, 3, 5 or 6, without the watermark, or if a relay goes on past a send that has no answer.

It has no split of the output's topic: `named.pml` shows that watermarks follow one. It has a message that is parked, but not its release, nor a group that passes a stuck sub-key.

## What building it must settle

- Where an outbox's bytes are kept, and that they hold retention and survive compaction.
- A bound: when the output's topic is at its quota, the outbox must stop the slice's credit, and health must say why.
- Rights: the leader writes for the worker's principal, so it must check that principal's right and quota when the report arrives.
- A slow call delays its slice's other outputs until its sub-key has been [given a slice of its own](large-orders.md). That must be measured against promise 6.
- The output's topic may be deleted, fenced or restored while an outbox holds messages for it.
- A relaxed group frees a child by ranges, so rule 5 must too.
