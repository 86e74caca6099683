# rediscovery-slows

- Status: fixed
- Class: Delays
- Found by: the check

## How it showed

Every node restarted at another address. Running producers came back up to 8 s after new ones had.

## Cause

The pause before a client asks its seeds again doubled up to 12 s, and carried over from one outage to the next.

## Fix

The pause is always 0.5 to 1.5 s.

## Cost

While no node answers, a client dials its seeds about twice as often: up to 13 times a second.

## Test

`MovedClusterTest`; `testing/check/run mixups`.
