# smaller-send-is-hedged

- Status: fixed
- Class: Delays
- Found by: a reviewer, as the part that the fix of [large-send-is-hedged](large-send-is-hedged.md) left

## How it showed

Twelve nodes, and no fault. Over a link of 8 Mbit/s, a relayed message of 100 KB crossed three times, for one producer of five. It was saved once, in the 105 ms that one crossing takes, but the copies hold up what follows. A retry is to add no load to a full link (D15).
One of 20 KB crossed once, and so did both at 100 Mbit/s.

## Cause

A producer's question to its relay queues behind the message. So after about 20 ms the relay seemed silent, and a copy went by another. Only sends of 128 KiB or more were given time to cross.

## Fix

A smaller send gets time in proportion: 3 ms for each KB. Each answer also gives a lower bound on the link's speed, as the send's size over its round trip, and a send gets no more time than that speed needs.
So a producer that often sends 100 KB over a quick link still doubts a relay after 12 ms.

## Cost

If a relay fails under a producer's first message of 100 KB, that message waits 0.3 s. If a link becomes far slower than it was for such messages, they may be copied again.

## Test

`LargeSendCopiesTest.aSmallerRelayedOneCrossesOnce`.
