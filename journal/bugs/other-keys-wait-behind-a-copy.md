# other-keys-wait-behind-a-copy

- Status: fixed
- Class: Delays
- Found by: the gate of the partitioned copy

## How it showed

In `flash-sale` with a partitioned copy, the disk slowed, and commits took 50 ms. Other keys then waited over a second, in two runs of three.

## Cause

A copy brings the sale into every log. Its writes were commands, which queue with ordinary appends, up to 4 MiB of them. The hot key's own appends are deferred. So the copy of a sale went ahead of the keys that the sale itself yields to.

## Fix

Those writes are deferred too, and wait for a paced entry. They share the room that other keys leave, and a quarter of an entry at least, with heavy lanes.

## Cost

A copy falls behind sooner in a log that is full, and its messages wait for the pace, which is a few milliseconds. No format changed.

## Test

`PartitionsTest.otherKeysDoNotWaitBehindTheCopysWrites`. [The gate](../partitions.md#the-gate) has the runs since.
