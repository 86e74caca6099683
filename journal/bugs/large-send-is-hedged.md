# large-send-is-hedged

- Status: fixed
- Class: Stops
- Found by: following a lead

## How it showed

Twelve nodes, and no fault. A relayed message of 900 KB crossed its producer's link 2 to 4 times. Of ten such sends at once, over links of 8 Mbit/s, some were not saved in 20 s.

## Cause

After 12 ms a producer asks its relay how it finds the leader. The question queued behind the message, so the relay seemed silent, and a copy went by another. A node says that it is receiving only after 200 ms. The copies then held up every other connection, and those were given up.

## Fix

A send of 128 KiB or more is not hedged for 400 ms, by when its relay has said that it is receiving.

## Cost

If a relay fails under such a send, that send and those behind it in its lane wait 0.4 s, not 25 ms. That is over promise 6's 50 ms. Smaller sends have [a page of their own](smaller-send-is-hedged.md).

## Test

`LargeSendCopiesTest.aRelayedOneCrossesOnce`, `aBurstOfThemIsSaved`.
