# late-answer-ends-the-back-off

- Status: fixed
- Class: Delays
- Found by: `RelayTest.whenEveryRelayIsLate…`, on other seeds

## How it showed

Every answer to a producer with six relays came half a second late. Up to 402 of 7,520 sends went twice, against the 376 that the test allows.

## Cause

The producer tried three more relays, each time with four times the patience. Then the first relay's answer came, and set its patience back to 12 ms, though the present relay had not had the time for a round trip. So it went round its relays again, with every send in flight.

## Fix

After more than one hedge, only an answer by the present relay ends the back-off.

## Cost

If two relays are slow and the third is dead, a send waits for it as long as it would have with no answer at all: 0.2 s, or 0.8 after more hedges.

## Test

`RelayTest.aLateAnswerDoesNotEndTheBackOff`.
