# throttled-refill

- Status: open
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

If one follower is lost while the other is being refilled, writes wait for the whole copy, at its usual pace.

The refused work met it as seed 70082.

## Cause

`Download` keeps to `copy-bytes-per-second` although the log cannot commit until it ends.

## Fix

None yet. The refused work lifts the pace while the leader says that it needs this voter. A large copy would still take over 5 s.

## Cost

None yet.

## Test

`ThrottledRefillTest`.
