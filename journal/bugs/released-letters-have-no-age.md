# released-letters-have-no-age

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A group with no worker is owed 200 released messages for 70 s, and is 0 s behind, so `BraidGroupLagging` never fires.

It breaks N79 and O8. `group describe` and `braid_group_lag_seconds` both say 0 s, beside a lag of 200 messages. With 200 plain messages, both show the age, and the alert's condition holds. It also shows on a5a6928b.

## Cause

[false-lag](false-lag.md) added released dead letters to `Lag.messages`, and not to `Lag.millis`.

## Fix

A release commits its log's uptime (`ParkedSubKey.releasedMillis`), and `Lag.millis` counts from there, through failovers. The letters' own age would raise the alert at each release of an old sub-key.

## Cost

Only a release in format 5 has a time.

## Test

`LagTest.aDeadLetterIsOwedFromItsReleaseThroughAFailover`, and [its script](../../testing/repro/upgrades/released-letters-have-no-age).
