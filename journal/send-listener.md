# A send with no future, and a benchmark that keeps its state flat

**Decision.** `Producer.send(message, listener, tag)` tells one shared listener how each send ends. In a backlog, such a send is bytes and nothing else.
The benchmark's generators keep their unanswered sends in rows off the heap (`Tickets`), for every target.

In the trial's heavy sale, generators' longest pause fell from 109 and 186 ms to between 20 and 38, and 69 in one disturbed run. Other keys' worst second was 38, 48 and 61 ms, where it had been [169 and 215](quiet-producer.md#the-gate).
**That is near the gate of about 40 ms, and meets it in one run of three. Clients' CPU did not fall.**

## The problem

[Packing a backlog](quiet-producer.md) left each send its future, and the benchmark hung about eight more objects on that. A collector copied them all, while every key waited.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| What does the application give? | A shared listener, and a `long` | A callback for each send, as in Kafka: it is an object that captures others |
| How does the producer answer? | Through a private future, which a backlog drops and makes again | A second way through failures and resends. Their order is the hardest part of the producer |
| Who hears of a resend? | The listener too | Only its future: each retry would need a callback to carry the tag |
| Are slabs on the heap? | Yes | Off it: no shorter a pause, in one run. And only a collection would free them |

A send that is answered twice used to be impossible for Braid's sender, and a second record for Kafka's. Now it ends the run, for every target.

## The gate

The trial's `rig.py oneloop+heavy sale=240000`, with [its patch](trials/quiet-producer/trial-node.patch) on 07e216d4. The patch keeps fronts off, since each broker has one core. Clients had eight, and data was in memory. All runs were safe, and no send failed.

| | seed | other keys' worst second, ms | lane-mates' | the usual second | generators' longest pause | stolen | beside it |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| **listener and flat rows** | 2 | 61 | 49 | 29 | 31 | 0.8% | |
| | 3 | 48 | 80 | 34 | 32 | 2.9% | a build, at idle priority |
| | 4 | 38 | 67 | 28 | 20 | 0.9% | the same |
| … with slabs off the heap | 2 | 84 | 85 | 40 | 45 | 0.9% | |
| futures | 1 | 142 | 135 | 67 | 109 | 0.3% | simulations, on every core |
| listener and flat rows | 1 | 65 | 68 | 56 | 38 | 0.2% | those simulations |
| futures | 2 | 307 | 311 | 191 | 186 | 1.7% | a build, on three of the clients' cores |
| listener and flat rows | 2 | 142 | 127 | 48 | 69 | 5.4% | that build, on about one |
| … with a heap too large to collect | 3 | 418 | 420 | 183 | none | 1.4% | that build, on about three |

The version with futures had no run on cores of its own. Five more runs, of 254 ms to 25 s, shared the brokers' cores with tests by mistake. The listener and the rows were not measured apart.

**What remains is mostly not the producer's.** In the first three runs, quiet messages of 30 to 40 ms spent 1 or 2 in their producer, and 7 to 10 in each of the socket, the queue and the commit. Nodes paused for up to 18 ms.
Lane-mates' worst second was not traced. A young collection still copies the slabs, which added about 10 ms to its second.

## Clients' CPU

Seconds a million messages, for generators and workers together.

| load | futures | listener and flat rows |
| --- | --- | --- |
| `bulk` at 80,000 a second, all on three cores, in turn | 14.7, 17.6, 15.2 | 15.4, 15.9 |
| the gate's sale, for each message saved, on seed 1 | 43 | 44 |

**We had guessed that the benchmark's own code was much of this.** In a profile of one generator, its schedule, payloads and rows were about a tenth, and no other method had over 5%. The rest was the real producer, the kernel and the compilers.
That profile is from a run that had collapsed, so it is only a hint. Workers were not profiled, and Kafka's clients were not measured. A dense load on a calm machine may yet show more to save.
