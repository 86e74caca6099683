# released-letters-have-no-age

- Status: open
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A group with no worker is owed 200 released messages for 70 s, and is 0 s behind, so `BraidGroupLagging` never fires.

It breaks N79 and O8. `group describe` and `braid_group_lag_seconds` both say 0 s, beside a lag of 200 messages. With 200 plain messages, both show the age, and the alert's condition holds. It also shows on a5a6928b.

## Cause

[false-lag](false-lag.md) added released dead letters to `Lag.messages`, and not to `Lag.millis`.

## Fix

None yet.

## Cost

None yet.

## Test

`testing/repro/upgrades/released-letters-have-no-age`.
