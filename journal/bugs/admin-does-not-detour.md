# admin-does-not-detour

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A command fails if it cannot reach the controller's leader itself.

## Cause

`Admin` follows a redirect, and has no detour.

## Fix

If the node that a call is redirected to does not answer, the next attempt goes through a tunnel at the node that redirected it, as a worker's would. Both nodes check the caller's rights, and the far one censors the answer.

## Cost

Protocol: `Redirect` names the node's ID, and a tunnel may carry calls.

## Test

`ClientLimitsTest.aCommandGoesAroundANodeThatItCannotReach`, `TunnelledCallTest`.
