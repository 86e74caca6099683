# pipe-with-idle-loses-lines

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

With `--idle` and no `--accept-loss`, a killed reader missed 1,180 of 5,000. It takes one fault.

## Fix

None has been tried yet.

## Test

Cannot be tested: it was seen in a run by hand, and no script has been written yet.
