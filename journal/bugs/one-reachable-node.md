# one-reachable-node

- Status: open
- Class: Delays
- Found by: [the check](../check-before-0.3.0.md), on fc532dbf
- Summary: When clients reach only one node of five, and its uplink narrows in bursts, writes wait up to 12 s

## How it showed

The check's `relays` cuts the clients off from four nodes of five. After 4 s it narrows the fifth's uplink to 1 Mbit/s, which is less than the load, for 2.5 s in every 6.5. Lanes are split and merged by hand meanwhile.

The longest waits in its three faults were 12.4, 11.5 and 8.9 s, and 5,422 writes waited over 5 s (B14). Every log had its majority throughout. All 162,098 messages were stored once, and in order.

It is not new. On 0.2.0, without the two producers that have listeners, the longest waits were 19.2, 11.4 and 15.6 s.

## Cause

It was not traced. The record shows three kinds of wait:

- Some running producers had no answer in the 4 s between the cut and the first narrowing, and so waited through that too. The manual has them go round one node in about 1 s.
- Producers that started during the cut waited up to 12.4 s. Four of their five seeds were silent.
- A storm's sends waited about 10 s, across two narrowings. That much is overload.

## Why it is open

It was found too late for a fix.

## Test

[Its script](../../testing/repro/suspects/one-reachable-node) plays `relays`.
