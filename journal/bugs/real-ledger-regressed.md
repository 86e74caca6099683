# real-ledger-regressed

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)
- Summary: In `real-ledger`, other keys' worst second was 37 to 206 ms on a quiet machine. With 8% of the CPU withheld it was 373 ms, and a write waited 9.8 s

## How it showed

In `real-ledger`, other keys' worst second is often over 50 ms. One run gave 43 ms before a change to pacing, and one gave 115 after it.

## Cause

Not that change. The commits on either side of it ran in turn, on a quiet machine of 32 cores, with seed 301. Times are in ms.

| commit | other keys' worst second | longest write |
| --- | --- | --- |
| 14b609b5, before | 52, 172, 107, 76 | 976, 3,148, 3,682, 972 |
| d4c23e0f, after | 37, 206, 75, 91 | 65, 1,416, 257, 1,545 |

A typical second had 28 to 34 ms in all eight. On both commits, the runs that ended with 64 to 84 lanes, and not 53, had the worst seconds. Whether those further splits are the cause or an effect was not traced.

[Later runs](../busy-ledgers.md#on-real-processes) were all on hosts that withheld CPU. At cbf95f64, with 7.8% withheld, other keys had 373 ms, and a write waited 9.8 s.

## Why it is open

The change stays, since it shortens the longest writes. But seven runs of eight missed the 50 ms, as in [slow-sale-with-tls](slow-sale-with-tls.md).

## Test

`SlowLedgerIT.soDoesOneWithARealLedger` is marked. It takes 32 quiet cores, so CI leaves it out, and **it has yet to be run on them.** The cause is untraced, so there is nothing for a simulated test to model. The figures above are from `./braid bench run workloads/real-ledger.yaml --seed 301`.
