# unresolvable-name

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A dead node's unanswered name delays new producers by 10 s.

## Cause

Dialer looks up every name, even a cached one, on four threads that the whole process shares, and never cancels a lookup. Redials of the dead node take all four, and the JDK makes them wait for each other. Meanwhile the process can connect to no healthy node, so a producer that starts then waits about 10 s. Producers that were already running were not delayed.

## Fix

None yet.

## Cost

None yet.

## Test

`SlowNameIT`.
