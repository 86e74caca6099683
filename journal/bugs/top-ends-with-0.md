# top-ends-with-0

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger and effect:** with the controller down, `top --count 1` says so, and ends with 0. 2 runs of 2. **Control:** `key hot` ends with 1.
- **Cause and fix:** `TopCommand.java:46` always returns 0. Return 1 if the last snapshot was stale.

## Fix

Every view that may be old or partial prints what it has, and ends with 1 (`ClusterOptions.requireWhole`). For `top`, that goes by its last screen.

## Cost

While a leader of a topic is silent, its views wait 3 s and then end with 1.

## Test

`PartialViewsIT`.
