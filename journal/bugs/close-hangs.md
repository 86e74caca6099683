# close-hangs

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

Three ways of closing a client leave a thread waiting for ever, and an interrupted close leaves workers running.

## Cause

Ways of closing a client that leave a thread waiting for ever. Each test gives its cause.

## Fix

None yet.

## Cost

None yet.

## Test

`ClosingClientIT`.
