# shared-position

- Status: fixed
- Class: Stops
- Found by: a tester of the clients, in the third round

## How it showed

A handler threw on one order, and another order of that merchant was not delivered either. In a sale of a million orders, a given one has such a twin with odds of 6%.

## Cause

A worker queued messages by position, which has only 24 bits of the sub-key's hash.

## Fix

It queues them by sub-key. A slice is still at least one position wide, so twins share one: the sound one waits while the other's dead letters are replayed, or while that slice is full or held back.

## Cost

A worker with several unfinished messages in a slice hashes their keys as strings too.

## Test

`SharedPositionIT`.
