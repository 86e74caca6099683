# issue

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Crashes and holes. It takes Wrong answers.

## Fix

None has been tried yet.

## Test

Cannot be tested: it was seen in a run by hand, and no script has been written yet.
