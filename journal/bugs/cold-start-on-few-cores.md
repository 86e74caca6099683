# cold-start-on-few-cores

- Status: open
- Class: Delays
- Found by: a run of `bulk` for [log threads](../log-threads.md)
- Summary: When cold nodes and clients share a few cores, a load that fits once they are warm holds writes for 8 to 18 s. At twice that, `bulk` on eight cores had over half of its sends fail

## How it showed

These are runs of `bulk` from cold, with three nodes, nine client processes at the full rate, and no fault. All were safe. Those on eight cores ran in pairs, each on cores of its own, with under 0.3% stolen.

| build | cores | offered, a second | saved in the first 6 s, a second | sends that failed | longest write, s |
| --- | ---: | ---: | --- | ---: | ---: |
| 158a1e0a, traced | 8 | 500,000 | 6,000 to 17,000 | 9.5 of 15 million | |
| 158a1e0a | 8 | 500,000 | 13,000 to 54,000 | 7.5 of 15 million | |
| 0.2.0 | 8 | 500,000 | 44,000 to 168,000 | 6.1 of 15 million | |
| 158a1e0a | 8 | 250,000 | 97,000 to 275,000 | 0 | 8.5 |
| 158a1e0a | 3 | 75,000 | 12,000 to 18,000 | 0 | 12.7 |
| the same | 3 | 75,000 | not read | 0 | 17.5 |
| the same, traced | 3 | 75,000 | 500 to 1,800 | 0 | 17.7 |
| 158a1e0a | 3 | 7,500 | 7,000 to 16,000 | 0 | 3.5 |

So 0.2.0 fails too, though less in its one run. The benchmark's sends never wait for room, so they fail once a producer's buffer is full. On 32 cores, 500,000 held.

## Cause

The cores are full. In 6 s near the start of the first two runs, 16 cores went so:

| threads | ran, cores | waited for one |
| --- | ---: | ---: |
| the benchmark's generators, which ask for a high priority | 4.9 | 8.2 |
| compilers, in all processes | 3.3 | 26 |
| producers' loops | 1.5 | 9.0 |
| the six nodes' loops | 1.2 | 4.3 |

A node's loop thus had a fifth of a core, for code that was not yet compiled. The nodes only look idle. Even over the last 15 s, the full rate would take 7 of the 8 cores at the cost that was measured, so the backlog never clears.

Relays are a symptom: producers turned to one only 2 and 4 times, for a node that had been silent.
The nodes also take the delay for heat. They went from 48 lanes to 391 and to 70, which cannot help when all are short of the same cores.

## Fix

None was built. [An ahead-of-time cache](../idleness.md#the-start) would spare some of the compiling. Whether nodes with cores of their own show it is not known.

## Test

`testing/repro/stress/cold-start-on-few-cores`, whose runs are the untraced ones on three cores.
