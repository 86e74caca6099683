# misleading-errors

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A TLS mismatch says "timed out", and a full disk is logged as a slow sync.

## Cause

Not traced yet.

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
