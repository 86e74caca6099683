# large-poisons

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

Large failing messages fill a worker's buffer, and stop other keys.

## Cause

A slice may overrun its share of the buffer by one message, and a failing one is never freed. Only slices that were granted with such a message were kept to half of the buffer, and those never took turns.

## Fix

A slice that a failing message has put over its share is evicted when its room is needed (`PageAdmission`): the worker returns it, and the leader isolates the message. Slices that wait for room take turns. Failing messages no longer count against a slice's share, so it can read past them. This is round two's refused fix, reviewed.

## Cost

An evicted slice repeats what had overtaken a second failing sub-key in it.

## Test

`LateFixesTest`.
