# start-out-of-range

- Status: fixed
- Class: Crashes and holes
- Found by: a tester

## How it showed

`group seek --to +999999999-01-01T00:00:00Z` printed a stack trace. It changed nothing.

## Cause

That time overflows as milliseconds, and only a failure to parse it was caught.

## Fix

It is a mistake in the command, like any other text that is no time.

## Cost

None.

## Test

`UnitsTest`.
