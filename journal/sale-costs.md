# What is left of the sale's CPU and pauses

**The problem.** [Whole runs](quiet-runs.md) cost 77 s of CPU per million messages against a target of 43. TLS added 17, and `slow-ledger` cost 196. Most bad seconds were blamed on a loop that fell behind.

**Decision.** Four changes that make nobody wait were kept. **They cut the collector's pauses by about 60%, and CPU by only 2 to 4%. No target for CPU is met.**
The other settings that save CPU each make messages wait, for about 3%. We could not time the tail on a calm host, so those stay as they were.

## Method

Two like runs differ by more than any of these changes. So [a patch of b3afc569](trials/switches/switches.patch) puts each behind a numbered switch, and [`flip.py`](trials/switches/flip.py) flips them all at random during one long peak, up to ten times a second.
It fits each one's effect by itself. A slow spell of the host then falls on both sides of every switch.

Most runs had one unreplicated node with the load that one has in [the sale](trials/switches/one-node-sale.yaml) or in [`slow-ledger`](trials/switches/one-node-slow-ledger.yaml), and 2,000 producers, on six cores of a busy machine.
One VM of 32 cores ran the sale with TLS, `failover-at-peak` and `slow-ledger`, with shorter warm-ups. **Its host withheld 32%, 22% and 8% of the CPU,** so their latencies decide nothing.
Other keys' worst seconds were 32 s, 0.9 s and 6.1 s; the first and the last had pacing switched off. Every run whose verdict we read was safe.

## Where a message's CPU goes

From a profile of the one-node sale, which cost about 55 µs a message.

| | µs |
| --- | ---: |
| sending packets, which on loopback includes delivering them | 14 |
| receiving and polling | 5 |
| the producers' own code, in which no method has 1 µs | about 11 |
| the node's own code | about 6 |
| the benchmark's generator and handlers | about 7 |
| compiling and collecting | under 1 |

With TLS, in a smaller run on six nodes, the engines took 5.4 µs in nodes and 3.3 in producers. About a fifth of the producers' share was in the cipher.
In `slow-ledger` the handler's own sleep takes 17 µs of a worker's 43.

## What each switch gains by itself

The change in µs a message, in all processes, with its standard error. Commas part runs. The sales cost 48 to 69 µs, the small slow ledgers 121 to 150, and the whole one 171.

| switch | the sale | a small slow ledger | the whole one | |
| --- | --- | --- | --- | --- |
| 1. no `TCP_QUICKACK` within 20 ms of a read | −1.2 ±0.4, −2.1 ±1.4 | −0.8 ±1.0, +2.5 ±2.7 | | **kept.** Packets did not rise |
| 2. a page does not unpark a thread that is in a call | −0.7 ±0.4, −1.4 ±1.4 | −2.3 ±1.0, −5.5 ±2.7 | | **kept.** It helps handlers that wait on a lock, a future or a timer |
| 7. entries up to 12 ms apart, not 8 | −1.5 ±0.4, −2.1 ±1.4 | −5.6 ±1.0, −8.8 ±2.6, −2.1 ±2.7 | −4.2 ±1.5 | adds 4 to 9 ms to other keys' p99 |
| 6. a linger of 20 ms, not 14 | −2.4 ±0.5; +0.5 ±0.4 while paced | +2.5 ±2.7 | | the hot key would wait 6 ms longer |
| 0. clients' turns of 3 ms, not 1.5 | −1.6 ±0.4, −0.7 ±1.4 | −1.7 ±1.0, −5.8 ±2.6, −7.3 ±2.7 | −1.1 ±1.5 | every key would wait, on an ordinary day too |
| 5. a loaded node's turns of 1 ms, not 0.25 | −0.6 ±0.4, −1.0 ±0.5 | 0.0 ±1.0 | +0.8 ±1.5 | more long turns |
| 4. a split key's small pages are 12 ms apart | | +2.0 ±1.0, −2.2 ±2.7 | −5.8 ±1.5 | the runs disagree, and the hot key would wait. The first to try again |
| 8. a shared slice reports after 5 ms of work, not 1 | −0.1 ±0.4 | −2.7 ±1.0, −2.0 ±2.6 | +1.4 ±1.5 | no gain at full size |
| 3. one key's slice reports after 50 ms, not 10 | 0.0 ±0.4 | −1.1 ±1.0, −2.4 ±2.6 | −0.5 ±1.5 | no clear gain |
| 9. no reading ahead | −0.5 ±0.3 | | | the loop takes 1.6 µs more |
| 15 to 17. in producers: records for lambdas; prefetching; a slower timer | −0.3 ±0.1 each, in producers | | | too little for their code |
| 18. a loaded loop keeps more of its writes | −0.2 ±0.3 | | | no gain |

**Finding a slice's worker.** In the whole `slow-ledger`, ticks and pages took 39% of the loops' long turns. Each slice looked for its worker several times a commit, in a tree of 400.
A hash table now does that. In profiles of [400 workers on three nodes](trials/switches/many-workers.yaml), that lookup fell from 15% of ticks and pages to 4%. Other commits lie between those two builds, and both runs overloaded their cores, so their totals cannot be compared.

## Pauses

On the VM, the nodes with odd IDs had a young generation of 192 MB, and the others 64, in the same runs. Each cell is the range over nodes, for about 43 s of the peak, without the node that was killed in it.

| | young generation | pauses | in all, ms | the median | the longest |
| --- | --- | --- | --- | --- | --- |
| `failover-at-peak` | 64 MB | 71 to 101 | 508 to 803 | 6.4 to 7.1 | 21 to 29 |
| | **192 MB** | 26 to 28 | 230 to 271 | 7.7 to 8.7 | 20 to 26 |
| the sale with TLS, overloaded | 64 MB | 108 to 118 | 2,337 to 2,494 | 18 to 20 | 66 to 94 |
| | **192 MB** | 34 to 35 | 828 to 898 | 21 to 24 | 46 to 55 |

**The larger one is kept,** unless the operator gives a heap size. [An earlier pair](traces.md#the-runs) on a calm host had worst seconds of 31 ms with it and 48 without.
It costs an idle node 120 MB: 340, against 218. A working node touches those pages anyway. 128 MB would cost 68, and with only an upper limit of 192 an idle node stayed at 64.

A message leaves 4.8 KB of garbage in three nodes. Over half is copies of its bytes, in six places, so no one change would do as much.

## Long turns

[A thread](trials/switches/stalls.py) sampled each loop in every turn of over 4 ms. In a fifth to a third of those samples the loop was waking another thread, and we infer that it had lost its core. Closing a segment was 1%.

| switch | samples in long turns, off and on: six cores; the VM with TLS | |
| --- | --- | --- |
| 13. [no lock](trials/switches/lock-free.patch) between the loop and its helpers | 81, 88; 9,768, 10,249 | The loop no longer slept on the lock, but its turns were as long |
| 10. helpers are `SCHED_BATCH` | 95, 74; 10,278, 9,739 | within the noise |
| 11. disk threads ask for a slice of 0.3 ms | 85, 84; 9,914, 10,103 | nothing |
| 12. the loop does | 74, 95; 9,903, 10,114 | nothing |

## Who waits in `failover-at-peak`

Its longest write, of 1.3 s, was taken for a killed leader's. But the workload also freezes the controller, which may lead a log. `bench/digest` now shows the struck keys' seconds.
At a tenth of the rate, on six overloaded cores, their p99 was 281 and 386 ms after the two kills, and 1,101 after the freeze. So the 1.3 s was probably the freeze, whose limit is 1.5 s.
On the crowded VM the first kill came in the warm-up, and the struck keys waited 4.6 s at the freeze. The 94 ms that came four seconds after a kill is still unexplained: a smaller run had no such second.

## Wrong guesses

- That the lock was why the loop stalled at its helpers. It was in 45 of 56 such samples in one local run, and in under 1% of all samples on the VM.
- That workers' reports were much of `slow-ledger`. They are 0.3 packets a message, of 3.1.
- That CPU alone explains its 469 ms. On one node, with cores to spare, other keys went from 40 ms to 557 when a brief delay began pacing. Their traces were prompt, so we infer that a large merchant had been split, and was paced with the hot key. [Pacing has changed since](standing-queues.md).
