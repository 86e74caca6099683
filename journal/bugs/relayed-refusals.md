# relayed-refusals

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

80 KB a second of relayed appends to a lane that is gone stalls every other topic.

## Cause

`Intake.refuseEnded` answers with the topic's whole map unless the client is not writable, and the `Client` that `RelayReceiver.onRelayed` makes is always writable. A relay's connection is also in no principal's queue, so the leader's time is charged to nobody.

## Fix

A relayed client is writable only while its relay's connection is, and that connection is now its principal's own ([unfair-relays](unfair-relays.md)). So refusals are made in that principal's turn, and only while there is room for them.

## Cost

None beyond that fix's.

## Test

`RelayedRefusalsIT`, on real processes.
