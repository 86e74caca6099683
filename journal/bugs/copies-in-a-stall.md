# copies-in-a-stall

- Status: fixed
- Class: Delays
- Found by: following a lead

## How it showed

50 producers each sent 1 MB over one link of 100 Mbit/s. With three nodes on a fifth of a core, the link carried 102 and 201 MB, against 52 and 64 on three cores. All were saved, in up to 22 s.

In simulation, while every node was stalled for 2.5 s, a send went 19 times.

## Cause

A producer goes round a node that has been silent for a second. When the relay was silent too, the best other "relay" was that node itself, which it left again at the next tick. Each round began its back-off anew.

## Fix

A link that a send leaves for its silence is marked as stalled, and probed. The probe follows the send, so its answer proves that the connection no longer holds it.
Until then no copy goes by that link, and a hedge goes only by a link that has been welcomed. A node that is unusable is also no relay to itself.

A producer cannot tell a stalled node from one that is cut off, so each connection may still get one copy. So may a new connection, in place of one that was given up.
The starved run of 50 producers was not repeated.

## Cost

One probe for each link that is left.

## Test

`LargeSendCopiesTest.whileEveryNodeIsStalled…`, and `inALongStallNoConnectionIsSentASecondCopy`.
