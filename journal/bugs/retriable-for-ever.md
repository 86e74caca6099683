# retriable-for-ever

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of round three, attacking the fix of retry-after-unknown

## How it showed

With the topic missing, an order's first send failed for good. Its second was refused as retriable, again and again, so a loop that resends spun.

## Cause

A refusal was always retriable, whatever was ahead of it.

## Fix

Behind a failure that cannot be resent, a refusal is not retriable either, and gives that failure's reason.

## Cost

None.

## Test

`RetriableForEverIT`.
