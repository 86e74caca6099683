# slow-relay

- Status: open
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

A relay that is slow but loses nothing is never replaced.

With half of one broker's CPU stolen, a write waited 16 s.

## Cause

Only a timeout or a lost connection replaces a relay.

## Fix

None yet. The refused work compares each relay's lateness with the others' (`RelayLateness`). A plain port of that did not pass the test, and was undone; why has not been traced.

## Cost

None yet.

## Test

`LostRelaysTest.aRelayThatIsMerelySlowIsReplaced`.
