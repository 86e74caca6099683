# short-dead-letter-retention

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A topic that keeps 24 hours is accepted for dead letters, which may then expire unread.

## Cause

Not traced yet.

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
