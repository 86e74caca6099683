# hung-call-takes-every-worker

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One message that hangs its handler stops other keys.

## Cause

A timed-out call keeps its place among a worker's calls, and the message goes round.

## Fix

None yet.

## Cost

None yet.

## Test

`ClientLimitsTest.oneMessageThatHangsItsHandlerStopsNoOtherKey`.
