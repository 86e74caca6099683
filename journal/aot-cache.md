# The JDK's AOT cache in place of the rehearsal

**Decision.** A node still rehearses a split in its own JVM, and uses no AOT cache: on a cliff the cache was slower in every arrangement.
The rehearsal now runs on three small in-memory classes in `server.warmup`, so the release does not ship `sim-world`.
The training run is kept in [trials/aot-cache](trials/aot-cache).

## The problem
A production node booted the simulator to warm its code. [The cache](idleness.md#the-start) had been the best option at start-up, and had never met a sale.

## The trial
Three real nodes with TLS in one JVM went through a split, merges, moves, a backlog and a leadership transfer, under `-XX:AOTCacheOutput`. That took 17 s, and made 55 MB.
Then a cliff of 30,000 a second met fresh JVMs, on one VM of 8 cores, with the arms in turn. Other keys' worst second, in ms; compare only within a series, since the host's speed varied:

| series | warm-up | runs | median |
| --- | --- | --- | ---: |
| 1 | **the rehearsal** | 68, 72, 44, 77 | 70 |
| | the cache, and our classes initialised | 118, 120, 89, 101 | 110 |
| | the same, without its profiles | 176, 125, 71 | 125 |
| | only the classes | 98, 116, 225 | 116 |
| 2 | **the rehearsal** | 55, 46, 58, 23 | 50 |
| | the cache, and `ClassLinker` | 81, 62, 52, 74 | 68 |
| | the cache, and the rehearsal | 69, 79, 66, 34 | 67 |
| 3 | **the rehearsal** | 25, 39, 18, 34, 38, 35, 45, 24 | 34 |
| | the cache, `ClassLinker`, the codec's warm-up, and the 1,501 library classes that training had initialised | 37, 43, 36, 53, 56, 56, 33, 44 | 44 |
| | the same, without its profiles | 50, 45, 31, 70, 64, 48, 62, 42 | 49 |

A first series at 50,000 a second filled the VM, and was stopped after seven runs: 59 and 129 ms with the rehearsal, 138 and 94 with the cache.

The cache loads and links classes, but does not initialise them: the split's second still initialised about 50. Doing that at the start closed most of the gap.
The log then showed no deoptimisation and almost no loading in the cliff, and we did not find the rest. The cache would also have to be trained for each JDK that a user brings.

On the in-memory host, with that day's other changes, the same cliff gave 33, 27 and 23 ms.

**Wrong guess.** That real sockets and TLS in training would beat a rehearsal that has neither.
