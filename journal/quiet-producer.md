# A producer that puts quiet keys first, and gathers when it is busy

**Decision.** A producer classes each send by its key's `UsualRate`. A surge that cannot leave waits for its lane as bytes, with no number, and other keys overtake it. It has its own tokens, and seven eighths of the buffer.
A producer whose usual traffic is dense gathers it for 5 ms, while leaders are busy.

**The gate for a budget in the node was missed.** With [the trial's](trials/isolation/RESULTS.md) node on this producer, other keys' worst second was to fall from 190 ms to about 40. It was 208 before, and 169 and 215 after.
Most of a backlog's objects are the application's, and no producer can pack those. **Running a surge's work last on a full thread failed too,** and is [kept as a patch](trials/quiet-producer/surges-last.patch).

## The problem

The trial of bulkheads found quiet sends waiting in four places in a producer: in a full thread (142 ms), for `Locate` tokens that a sale had spent (823 ms), for room, and in collections of the sale's backlog (187 ms).
A lane-mate also waited behind the whole backlog of its lane. The [trial of cores](trials/cores/RESULTS.md) found that fat producers' short runs cost a node a fifth of its CPU.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| Whose past is kept? | That of keys which Misra and Gries's 16 counts find. Any other's is an eighth of the producer's | Every key's: 60,000 in each of 20,000 producers. Hashed cells: an innocent key can share a sale's |
| Where does a backlog wait? | In its lane's outbox, before the numbers | In one queue for the key, ahead of the loop: a log that is down or paced would stop all the key's other lanes |
| How does a key change class? | Its sends follow any of its own that are queued, whatever their class (`QueuedKeys`) | By the class alone: `ChangingClassTest` then fails on all eight seeds |
| Are slabs on the heap? | Yes | Off it: no shorter a pause in the rig, and a second limit to run out of |
| Whose sends gather? | Usual ones, if those alone are over 5,000 a second, and their thread has an unanswered send | Every send, as in the trial: a caller that awaits its answers would lose half its speed |

Named producers and gateways class nothing, so their lanes keep the order of their calls. They do not gather either.

## On real processes

All runs were safe. They had 11 cores of a shared machine, and data in memory; under 1.1% was stolen. *Before* is the same tree without this change. Each row is one run.
The *after* rows also ran a surge's work last, unless they say otherwise.

### The gate

The trial's `rig.py oneloop+heavy sale=240000`, with [its patch](trials/quiet-producer/trial-node.patch), since ported again. Brokers had a core each, and the clients' eight were 85 to 89% busy.

| | other keys' worst second, ms | their usual second | generators' longest pauses, ms | sale, thousands a second |
| --- | ---: | ---: | --- | ---: |
| before, with the trial's producer | 208 | 65 | 198, 184, 184 | 103 |
| after | 169 | 49 | 162, 112, 111 | 119 |
| after, on another seed | 215 | 126 | 176, 140, 123 | 89 |
| after, slabs off the heap | 183 | 44 | 162, 109, 94 | 117 |
| after, a heap too large to collect | 80 | 30 | none | 137 |

[`Pauses`](trials/quiet-producer/Pauses.java) holds 370,000 sends in one process, with the benchmark's flags, on three cores. These are its two young collections, in ms, and what is live.

| | futures only | with callbacks like the benchmark's |
| --- | --- | --- |
| before | 63, 79; 222 MB | 150, 79; 287 MB |
| a backlog of objects | 120, 71; 259 MB | 191, 103; 324 MB |
| **in slabs** | 44, 28; 189 MB | 79, 60; 254 MB |
| in slabs off the heap | 16, 15; 50 MB | 75, 49; 115 MB |

Packing takes a send from four objects to one. The benchmark's callback holds about eight more.

### A full thread

`base sale=90000 loop=1 iso.threads=1 clientgc=none`: one thread has all 1,000 producers.

| a surge's work | other keys' worst second, ms | their usual second | sale, thousands a second | longest write, s |
| --- | ---: | ---: | ---: | ---: |
| before | 207 | 132 | 91 | 1.5 |
| last, for a quarter of each turn's length | 1,004 | 279 | 48 | 9.4 |
| before, again | 285 | 237 | 90 | 5.2 |
| not last: the nearest to what was kept | 348 | 291 | 81 | 5.4 |
| last, for 0.25 ms, beside a build | 1,020 | 500 | 14 | 10.0 |
| last, for 1 ms, with the other client cores full | 399 | 324 | 57 | 8.2 |
| only its frames last, for 0.25 ms | 208 | 123 | 90 | 2.3 |

We infer that a share in proportion to the turn runs away: a late task is cheap, but the writes and reads that it sets off are not, and they lengthen the next turn.

With threads to spare (`base sale=120000`), other keys' worst second was 190 before and 98 after. That sale only just fits, and its longest write was 3.2 and 3.9 s.

### Gathering, by itself

`bulk` at 350,000 a second, for 8 s after 12, with only the wait changed. Tests shared three of the cores. From a cold start, every run but one filled its buffers in the warm-up, with gathering or without.

| wait | brokers' CPU, s a million | packets a message | median delivery, ms |
| --- | --- | --- | --- |
| none | 7.06, 7.22, 7.17 | 0.133, 0.093, 0.150 | 17, 165, 12 |
| **5 ms** | 6.70, 6.81 | 0.071, 0.063 | 17, 26 |
| 10 ms | 6.11 | 0.056 | 21 |

Clients' CPU did not fall. The ceiling was not measured, and 10 ms may raise it further.
A quarter of `steady`, on three cores that it filled, had a median delivery of 22 and 26 ms before, and 15 and 17 after. Its producers send 75 a second, so none gathers.

## Wrong guesses

- **That usual outboxes should lead each frame.** A paced log's outboxes take turns, and sorting them by class gave every turn to those with no backlog. In `PacedOnABusyHostTest` a write then waited 15 s. The sort is gone.
- **That a spare task changes nothing.** A second flush drew one more delay from the simulator's dice, and that test's longest write went from 4.3 to 8.9 s on one seed. Without it, the figure is that of a producer with no classes, to the nanosecond.
  That test is close to its limit: with no classes, its slow case fails on two of seeds 2 to 4.
- **That 16 counts find any number of sales.** Forty equal ones kept each other's counts low. While the whole producer surges, three sightings now suffice.

## What is left

- An application's futures and callbacks make the pause. [A listener](send-listener.md) has since removed them.
- Each producer judges by its own sends. At Tallyway's size a sale adds 12 a second to each, which is no surge there, so a node must class for itself.
- A producer that starts during a sale takes it for usual after 3 s.
- A surge shares the thread and the sockets with other keys. Putting it last there needs a budget that counts its writes and reads, and batches that stay as large as in long turns.
