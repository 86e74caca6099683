# send-after-delete

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A log that has not heard of an answered delete acknowledges sends, and drops them.

## Cause

Not traced yet.

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
