# hasty-rolling-restart

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

Writes wait 5.1 and 5.5 s in the check's `restarts` and `crashes`. It takes two faults.

## Fix

None has been tried yet.

## Test

Cannot be tested: it was seen in a run by hand, and no script has been written yet.
