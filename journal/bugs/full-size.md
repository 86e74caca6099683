# full-size

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

On 300 brokers, 5e4459dc fell behind in its first second, and other keys' p99 reached a minute. 87d2dddb carried the load, but other keys' p99 was 102 ms, lane-mates waited 1.6 s at the split, and a write waited 9.8 s in the cold start.

f3377538, with TLS, was safe but slower. Its cold start took a minute to clear, 318 sends failed, and other keys' typical p99 was 338 ms. In the hard cases it fell 7 million sends behind, and 3 failed.

## Cause

See [the collapse](../collapse.md), and [the later runs](../full-size-runs.md). With TLS, the likely cause is dials that lateness sets off. Each producer has a budget for them, but its machine and the node that it dials have none.

## Fix

Budgets ended the collapse. Lane-mates' worst second is now 664 ms. Nothing has been done about the dials; the journal lists [what to try](../full-size-runs.md#what-to-try-next).

## Cost

None yet.

## Test

Cannot be tested: it takes 300 brokers and 20,000 producers, on some 400 machines. `workloads/tallyway.yaml` is that run, and [scale.md](../../docs/scale.md) has its figures.
