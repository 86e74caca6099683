# top-ends-with-0

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger and effect:** with the controller down, `top --count 1` says so, and ends with 0. 2 runs of 2. **Control:** `key hot` ends with 1.
- **Cause and fix:** `TopCommand.java:46` always returns 0. Return 1 if the last snapshot was stale.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/top-ends-with-0).
