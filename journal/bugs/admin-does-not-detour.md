# admin-does-not-detour

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A command fails if it cannot reach the controller's leader itself.

## Cause

`Admin` follows a redirect, and has no detour.

## Fix

None yet.

## Cost

None yet.

## Test

`ClientLimitsTest.aCommandGoesAroundANodeThatItCannotReach`.
