# smaller-send-is-hedged

- Status: open
- Class: Delays
- Found by: a reviewer, as the part that the fix of [large-send-is-hedged](large-send-is-hedged.md) left

## How it showed

Twelve nodes, and no fault. Over a link of 8 Mbit/s, a relayed message of 100 KB crossed three times, for one producer of five. It was saved once, in the 105 ms that one crossing takes, but the copies hold up what follows. A retry is to add no load to a full link (D15).
One of 20 KB crossed once, and so did both at 100 Mbit/s.

## Cause

A producer's question to its relay queues behind the message. So after about 20 ms the relay seems silent, and a copy goes by another. Only sends of 128 KiB or more are given time to cross.

## Fix

None. In its first 50 ms the producer hears the same from a slow link as from a relay that has stopped: nothing. Promise 6 needs the copy by then in one case, and D15 forbids it in the other.
A lower limit than 128 KiB only moves the harm: a failed relay would then cost ordinary messages 0.4 s. Telling the two apart needs the link's speed, which a producer does not measure.

## Cost

None yet.

## Test

`LargeSendCopiesTest.aSmallerRelayedOneCrossesOnce`.
