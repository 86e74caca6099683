# frozen-zone-holds-a-lone-connection

- Status: open
- Class: Delays
- Found by: a tester (a model)
- Summary: With TLS, a producer with one direct connection waits 6.2 s for a write when a zone freezes

## How it showed

With TLS, a producer with one direct connection waits 6.2 s for a write when a zone freezes.

- **Promise:** G5.2, B14.
- **Trigger:** nine nodes in three zones, and `directConnections` of 1. One zone gets SIGSTOP.
- **Effect:** of eight machines' producers, one waited 6.2 s, and three about 3.2 s.
- **Runs:** 2 of 2 on e6ee4ec8. It was not run on a5a6928b, where an earlier tester saw it once.
- **Control** (the default connections): at most 0.7 s, through three freezes.

## Cause

By reading: `NodeRouter.expectAnswer` gives each frozen home 3 s if its link is costly to replace, since "sends go by other relays meanwhile". This producer has no other.
`RelayChoice` knows nothing of zones, so the next home may be frozen too.

## Fix

None has been tried yet. If no other home answers, dial a successor after 1 s.

## Test

[Its script](../../testing/repro/core/frozen-zone-holds-a-lone-connection).
