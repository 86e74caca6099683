# unresolvable-name

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A dead node's unanswered name delays new producers by 10 s.

## Cause

Dialer looks up every name, even a cached one, on four threads that the whole process shares, and never cancels a lookup. Redials of the dead node take all four, and the JDK makes them wait for each other. Meanwhile the process can connect to no healthy node, so a producer that starts then waits about 10 s. Producers that were already running were not delayed.

## Fix

All who dial one name share one lookup (`Lookups`), so an unanswered name takes one thread. There may be 128 threads, not 4.

## Cost

Up to 128 threads in a process that is looking up names. They end after 10 s.

## Test

`SlowNameIT`.
