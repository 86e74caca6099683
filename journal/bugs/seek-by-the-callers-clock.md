# seek-by-the-callers-clock

- Status: fixed
- Class: Wrong answers
- Found by: a tester of 5e4459dc, on real processes

## How it showed

`group seek --to 5m`, from a machine whose clock was ten minutes fast, skipped all 500 messages.

## Cause

The command subtracted the age from its own clock, and a start in the future means the end.

## Fix

An age travels as an age. A time of day travels with the caller's clock, so a program that subtracts from its own is right too ([why](../starts-by-age.md)).

## Cost

An age lands a tenth early.

## Test

`StartByAgeTest` and `WrongMachineClockIT`.
