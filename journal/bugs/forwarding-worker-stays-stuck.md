# forwarding-worker-stays-stuck

- Status: fixed
- Class: Stops
- Found by: a tester who tried Braid as a team on Kafka would (a model)

## How it showed

A handler sent each message on to a second topic, and threw when the send failed, as the guide advised. The nodes froze for longer than the send's deadline. When they were back, every retry failed, for good.

## Cause

The failed send paused its sub-key in the producer, until it was resent or given up. The retry made a new send, which the pause refused.

## Fix

Workers can [forward](../forwarding.md), which uses no producer, and the guides say to. A handler that keeps its own producer must still resend: without the pause, its outputs could have a gap.

## Test

`ForwardingTest`, and the script of this name. That froze the nodes under a handler that used a producer, and now does so under one that forwards.
