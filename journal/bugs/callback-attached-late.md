# callback-attached-late

- Status: fixed
- Class: Stops
- Found by: following a lead

## How it showed

Two threads sent to one sub-key in an outage, with the Javadoc's `untilSaved`. One was descheduled between its send and attaching its callback. The other's retry ended with "an earlier message of this sub-key failed", and the sub-key stayed paused. Nothing was lost or reordered.

## Cause

A send fails with the older ones of its sub-key or lane, so it can fail microseconds after it was accepted. Nobody then resent it in its turn, and the resend behind it was refused.

## Fix

The documented retry now sends and attaches under the producer's monitor, where failures are decided. The producer itself is unchanged: it cannot tell a thread that is about to attach a callback from one that never will.

## Cost

API: the producer's monitor is now part of its contract. An application that copied the old retry, and shares sub-keys between threads, must add the `synchronized`.

## Test

`SharedSubKeyTest`.
