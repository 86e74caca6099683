# credentials-are-not-renewed

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Repeating `credentials --token` or `--node` ends with 0 and keeps the old one. One bad `--allow` leaves the others applied.

## Cause

Not traced yet.

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
