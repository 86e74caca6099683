# TCP's congestion control, and the cold start with TLS

## The question
Written before the machines were borrowed. [On 300 brokers](full-size-runs.md), Braid's median was 13 ms over the skeleton's, and [no stage explains that](packets-and-waits.md#waits).

1. Is it BBR? The machines default to it, and the skeleton asks for CUBIC. Loopback has no round trip, so one machine cannot say.
2. Is it the naps, the relay's tick or the pace of commits, where every packet also costs a tunnel's CPU?
3. How long does a write wait if the load begins while a machine of 4 cores still has 4,256 handshakes to make?

The smallest cluster that has the full size's load on each machine, and districts of several nodes, is 18 brokers and 9 load machines.
