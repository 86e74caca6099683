# The last fresh seeds

**Problem.** CI runs the same first 3,000 seeds at every commit, and each failure among them has been mended. Seeds that nobody has seen say more about the final code.

**Method.** The plan was 10,000 seeds from 9,000,000, in batches of 500: `./braid sim --from S --seeds 500`. Each batch began on the newest commit that had changed a core. No seed was run again but to trace its failure.

| first seed | seeds | commit | failed | needed an operator |
| --- | --- | --- | --- | --- |
| 9,000,000 | 2,000 | f3377538 | 0 | 282 |
| 9,002,000 | 500 | afe13b54 | 0 | 58 |
| 9,002,500 | 2,500 | 73131e1f | 1 | 324 |
| in all | 5,000 | | 1 | 664 |

**Only half of them ran.** They had about six cores of a shared machine, and gave way to CI's own seeds. Two more batches were stopped in their first minute, and are not counted.

## What they found

- No seed lost a message or gave a wrong answer.
- Seed 9,002,524 stopped for good: [release-at-a-quota](bugs/release-at-a-quota.md), which has been fixed since. The judge was right, so it is unchanged.
- Every seed that needed an operator met [restart-beside-an-outage](bugs/restart-beside-an-outage.md). That is 13%, as it was [in round three](round-three.md).

## Tests that had failed on other seeds

Each ran once, unchanged, on the code of a few minutes before f3377538.

| test | seed | result |
| --- | --- | --- |
| `DrainPaceTest` | 10 | Passed. Its cause [had been fixed](bugs/slow-commits-pass-for-queueing.md) |
| `ReliefTest.lanesThatFallQuietTogether…`, `DeferredSegmentsTest.aDeleteFreesIt…` | 4 | Passed, but the traces have moved since. [The flaws in what they count](test-changes.md#seeds-2-to-5) remain, so another seed may fail them |

The three tests of `IdleGroupIT` and one of `DearRequestsIT` still accept either result, for [bystanders-on-a-busy-host](bugs/bystanders-on-a-busy-host.md). So do two of `PromisesIT`, and `SlowLedgerIT`, for other open delays.
They assert real latencies, and were not run: the machine's load was over 120 on 32 cores.
