# queued-into-the-reserve

- Status: fixed
- Class: Stops
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

A burst took five sixths of a small reserve, which a delete needs.

## Cause

A leader admitted messages while any space was left outside the reserve, and did not count those that it had queued: up to 12 MiB for each log.

## Fix

`Intake` counts them.

## Cost

Within 12 MiB of the reserve, a burst is pushed back a little sooner.

## Test

`ReserveTest`.
