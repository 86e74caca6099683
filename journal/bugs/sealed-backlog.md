# sealed-backlog

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e
- Summary: In a sale that is more than the cluster can take, its writes can wait 12 s, and other keys up to 0.5 s
- Fix: tried

## How it showed

Short of CPU, a sale's writes wait 3 to 19 s, and other keys up to 17 s. On 18 cores that is a regression from 6f46935 (3.4 to 6.2 s, against 0.6 to 2.9). In simulation, a seal releases every producer's backlog at once.

`OversizedSaleTest` shows it for other keys too: on a5a6928b their p99 was 52 to 116 ms on seven seeds of ten. On seeds 1 to 6 it was 50 to 203 ms on all at ca96e622. With [the producer's classes](../quiet-producer.md) and the rest of 0521d43a it was 74 and 60 ms on two, and under 50 on four.
Those two are [fixed](../standing-queues.md#the-first-limit-of-a-few-producers). But a sale that reaches twice the cluster in half a second still gives other keys 82 to 128 ms, since pacing takes longer than that to begin. [A patch](../surge-turns.md) has 28.

## Cause

A lane is sealed while its producers hold a backlog behind narrowed windows. That is the usual state of a lane that is shed, or split again, on a cluster that is short of CPU.

`ProducerCore.reroute` puts the backlog in new outboxes, and a new `Window` starts at 1,024 sends. So every producer sends its whole backlog at once, and the queue that the windows had kept in the producers lands in front of the child's leader and all its other keys.

## Fix

The cause that was traced is fixed: a sealed lane's narrowed window is shared out among the outboxes that take its backlog, so the backlog stays in its producers. `SealedBacklogTest` shows that.
A window that a standing delay had narrowed [now widens again](far-node.md), too. Neither cures the sale.

`flash-sale` (seed 1) ran on 18 cores, each pair of rows in turn. All runs were safe.

| | longest write, s | stolen by the host, in cores | broker and client CPU, s per million |
| --- | --- | --- | --- |
| c79de7e | 5.8, 10.7, 14.4 | 0.4 to 9.3% | 34 for the brokers |
| fa3521d6 | 15.5, 19.8, 15.4 | 3 to 5% | 34 for the brokers |
| 6f46935 | 1.4, 0.6, 0.7 | 0 | 32.6 and 36.0 |
| 8ae676e5 | 13.1, 6.6, 6.3 | 0 | 34.1 and 37.8 |
| 8ae676e5 | 28.9, 22.7, 22.2 | 0.7 to 2.1 | 35.0 and 39.3 |
| the same, with widening windows | 22.8, 21.5, 18.9 | 0.7 to 1.7 | 36.1 and 40.7 |
| 6f46935 | 1.5, 16.3, 13.7 | 0, 0.3, 0 | 33.2 and 37.1 |
| e1bfede2 | 25.3, 13.0, 10.8 | 0.6, 0.5, 0 | 35.0 and 39.8 |
| 6f46935 | 32.5, 18.4, 13.3 | not measured | 34.1 and 38.3 |
| fab29f85 | 16.0, 15.6, 15.8 | 0.0 to 1.9% | 35.2 and 40.5 |

Seals are not the cause: one run that waited 6.6 s had only two, and runs that waited over 20 s had one. **The sale needs all 18 cores.** About one is idle in every run, and 6f46935 fails too when the host is a little slower.
Today's code takes 5 to 7% more CPU for a message, which puts it past that edge every time. No node's loop then gets over half a core, since it shares them with the clients' threads.
The waits are also uneven: the median write took 0.2 s in a run whose longest took 10.8.

**Windows that favour the oldest backlog were tried, and not kept.** In simulation, 50 equal producers overloaded one leader for 6 s, on three seeds. Their windows wandered between 6 and 158 sends, which is why the waits are uneven.
Widening a window faster for a longer backlog changed nothing. Never narrowing it below a sixth of its backlog did:

| load, over capacity | window | time to drain, s | longest write, s | longest of light producers, s |
| --- | --- | --- | --- | --- |
| 1.25 | as it is | 2.1 to 2.2 | 4.2 to 4.8 | 0.9 to 1.3 |
| 1.25 | by backlog | 2.1 to 2.2 | 3.0 to 3.3 | 0.9 to 1.5 |
| 2 | as it is | 6.8 to 8.0 | 8.5 to 9.8 | 1.3 to 1.7 |
| 2 | by backlog | 6.7 to 8.0 | 7.3 to 8.6 | 2.0 to 2.4 |

It takes an eighth to a third off the longest write, by moving the backlog in front of the leader's other keys. And no order of sends can beat the time to drain, which only CPU shortens.
A cheaper message would be speed work, which this round rules out.

[Pacing](../pacing.md) has since cut other keys' median to a fifth. On 16 cores of a crowded host, their worst second was still 3.4 s, and a write waited 8.0 s.
On 16 cores of [calm hosts](../quiet-runs.md), their worst second was 2,023 ms before pacing, 199 with it, and 745 once it no longer took slow commits for a full log. Each is one run, on a VM of its own.
In `oversized-sale`, at 4325f85d, a write waited 8.3 s. Other keys had 62 to 151 ms in the sale, and 2 s as its backlog drained. Those messages were saved, and waited to be sent to a worker.
That came again with no seal of their lanes: [pacing raised its limit while commits were slow](../standing-queues.md). With that fixed, shortened runs gave other keys 279 ms there, and 119 on 16 cores. Writes waited 11.1 and 5.5 s.

## Cost

After a seal, a producer whose window was narrow takes a few round trips to widen it again.

## Test

`OversizedSaleTest.norDoTheyIfItComesInHalfASecond` is marked, and shows other keys' wait in simulated time. The waits of many seconds are a measurement, which takes 18 cores with nothing else on them.
