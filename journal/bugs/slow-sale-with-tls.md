# slow-sale-with-tls

- Status: open
- Class: Delays
- Found by: timing c97727c5 in turn with 5e4459dc
- Summary: With TLS, other keys' p99 reaches 75 ms in a sale, and the hot key is held back for up to 2 s. With 14% of the CPU withheld, other keys waited 7 s, and a write 19 s
- Fix: tried

## How it showed

In `flash-sale` with TLS, other keys' p99 in their worst second was 140 ms, where 5e4459dc gave 55. It was over 50 ms in 19 seconds of 35, against 3.
That is [one pair of runs](../data-path.md#every-run) on a calm host, and both were safe. An earlier pair of shortened sales gave 165 ms against 63.

## Cause

Since [the loop works its own sockets](../loop-sockets.md), it also decrypts what clients send. A packet's read costs it about 6.5 µs with TLS, and 3.5 without.
In shortened sales the busiest loop was 87% busy with TLS, and about 72% without. We infer that the tail is that loop's queue.

## Fix

While the loop is loaded, [other threads read and decrypt for it](../several-loops.md#the-sale). In one pair of shortened sales, that took the loop from 87% to 65%, and the worst second from 91 ms to 76.
Commits in that version waited behind acknowledgements. That has been mended.

**Still open:** in [a whole sale on a calm host](../quiet-runs.md), at 4325f85d, the worst second was 68 ms, and three were over 50. Their slow messages spent 29 to 37 ms before the leader read them.
The hot key was paced, and its p99 was 262 ms. TLS added 17 s of CPU per million messages, in brokers and clients together.
On another seed, at 6f73738d, other keys had 49 ms and the hot key 264.
At 9e969975, with 1.5% of the CPU withheld, other keys had 75 ms, and six seconds missed. The hot key's p99 was 469 ms, and 1 s in its worst second.
[On a host that withheld 12 to 14% of the CPU](../last-runs.md), other keys had 379 ms. In `real-ledger` there they had 7 s, and a write waited 19 s.

## Cost

Up to 1 ms for each send, and up to 4% of the brokers' CPU, while a loop is loaded.

## Test

`SlowLedgerIT.soDoesOneWithTls` is marked. It takes 32 quiet cores, so CI leaves it out, and **it has yet to be run on them.** The simulator cannot show the bug, since it has no TLS. The figures above are from `BENCH_TLS=/tmp/keys ./braid bench run workloads/flash-sale.yaml`.
