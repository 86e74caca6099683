# throttled-refill

- Status: fixed
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

If one follower is lost while the other is being refilled, writes wait for the whole copy, at its usual pace.

The refused work met it as seed 70082.

## Cause

`Download` keeps to `copy-bytes-per-second` although the log cannot commit until it ends.

## Fix

A leader that has waited half a second to commit an entry marks its chunks as urgent, and `Download` then keeps no pace. Writes still wait for as long as the disks and the network take over the copy, which for a large one is over 5 s; that is two faults at once, and beyond promise 5.

## Cost

Protocol between nodes: `Chunk` has one more field. An unpaced copy may slow the other logs of both nodes.

## Test

`ThrottledRefillTest`.
