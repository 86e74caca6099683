# slow-ledger

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e
- Summary: With 400 slow workers on the brokers' machine, other keys' p99 reaches 250 ms in a sale
- Fix: tried

## How it showed

A write waited 6.5 s with no fault, and other keys 473 ms.
In [one run on a calm host](../last-runs.md), at 9e969975, the longest write took 1.7 s. Other keys missed 50 ms in 12 seconds, at 252 in the worst. A message cost 184 µs of CPU.
Their slow messages waited mostly for the leader to read them.

## Cause

The workload needs nearly the whole machine. In [its two runs](../runs-round-two.md), a message cost 202 and 215 µs of CPU, in brokers and clients together. At the peak's 130,000 a second that is 26 and 28 of the 32 cores, if the average holds there.
The run that waited 6.5 s lost up to 15% of its CPU to the host, which leaves 27. With 400 workers, nearly every message is [a packet and a wake-up of its own](../slices.md#on-real-processes).
The simulator charges nothing for CPU, and there a quarter of this workload [kept the promises](../slices.md).

## Fix

[Nine ways to make a message cheaper](../sale-costs.md) were tried. Handlers are no longer woken in a call, and a slice finds its worker sooner. That saves a few percent, which is not enough: short of CPU, this is [sealed-backlog](sealed-backlog.md).

## Cost

None yet.

## Test

`SlowLedgerIT` runs that workload. The test itself has not been run yet: the machine was too crowded for its result to mean anything.
