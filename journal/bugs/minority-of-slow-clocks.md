# minority-of-slow-clocks

- Status: fixed
- Class: Wrong answers
- Found by: a tester of 5e4459dc, on real processes

## How it showed

Three clocks of nine were ten minutes slow. A group that started at a true time missed 207 of 900 messages, and health blamed two right clocks. At full size, congestion alone was reported as a wrong clock.

## Cause

A node took the median of the few peers that it talks to, and took a reading that came late for a slow clock. A start went by the timestamps that followed.

## Fix

A node follows the median of whoever hears the most clocks. Each reading echoes the receiver's last, which bounds its time in transit. A start [goes by measured age](../starts-by-age.md).

## Cost

A reading is about 15 bytes longer.

## Test

`BlamedClocksTest`, `StartByAgeTest`, and `testing/check/run minority`.
