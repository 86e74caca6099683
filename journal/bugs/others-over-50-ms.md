# others-over-50-ms

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e
- Summary: Other keys often miss 50 ms in a sale's worst second: up to 115 ms in a plain one, and 115 in one that is beyond its ledger. A crowded host is worse
- Fix: tried

## How it showed

Other keys miss 50 ms in sales, in catch-ups, and when a node that does not lead them fails.
A relay that fails under a message of 128 KiB or more holds up its lane's other sends for 0.4 s, which is the cost of [another fix](large-send-is-hedged.md).

## Cause

See [the earlier record](../audit.md).

## Fix

In part. One producer stalled for 622 ms after a cut was mended. A defect that does just that was found in simulation, and is fixed: [question-on-a-cut-link](question-on-a-cut-link.md).

Before that fix, 107 simulated runs each failed one node of three to five for 0.3 to 20 s, with TCP backing off, and brought it back. It was killed, paused, powered off, or cut off in one of five ways.
No key that it did not lead took over 50 ms, to acknowledgement or delivery, directly or through relays. So no wait by design was found there, at up to 600 small messages a second.

[Traces](../traces.md) then found why a plain sale missed on a calm host, and those causes are fixed.

**Still open:** after a failover at a sale's peak, one node leads two logs. If that fills its loop, its own keys wait too. A host that withholds CPU, or stalls a disk that several replicas share, also breaks the promise.
In [three runs of `failover-at-peak` on a calm host](../last-runs.md), at a3c73678, the worst seconds were 56, 85 and 53 ms, and five of the 150 missed. The worst two came as a frozen node woke, and as a follower was killed.
[Later runs](../busy-ledgers.md#on-real-processes) of it gave 124 and 94 ms. At cbf95f64, with about 2% of the CPU withheld, a plain sale had 69 ms, and `sale-beyond-the-ledger` 187.
In [the last timings](../last-timings.md), a plain sale was worse than on 0.2.0 in three pairs of three. That was traced to [threads](../helpers-by-need.md) and [pacing](../slight-delays.md), and partly mended.
In traced sales on 20 cores, [the nodes' loops were waiting for a core](../short-of-cores.md).
In `gray-failures`, other keys had 51 to 55 ms while a leader was stopped for 40 ms of every 100. Such a node [now gives way](../stopping-nodes.md).
The large message's 0.4 s stays too.

## Cost

That of the one fix.

## Test

`PromisesIT`, which runs `testing/check/run replaced`. It misses only in some runs.
