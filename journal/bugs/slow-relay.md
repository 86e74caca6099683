# slow-relay

- Status: fixed
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

A relay that is slow but loses nothing is never replaced.

With half of one broker's CPU stolen, a write waited 16 s.

## Cause

Only a timeout or a lost connection replaces a relay.

## Fix

A producer pairs each round trip through a relay with its latest through another (`RelayTrips`). After 16, it replaces the relay if even the quickest, to any of at least three nodes, was half as long again as a quarter of the others, and 10 ms longer.
One slow leader does not move the quickest, and a slow cluster moves both sides. A district is tried again ever more rarely, down to once in two minutes.

A producer with one connection, or one that writes to fewer than three nodes behind a relay, cannot tell a slow relay from a slow leader, and keeps it.

## Cost

A handshake for each replacement, and the sends then in flight go twice.

## Test

`LostRelaysTest.aRelayThatIsMerelySlowIsReplaced`, `RelayTripsTest`.
