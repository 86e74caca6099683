# real-ledger-regressed

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

Other keys' worst second went from 43 to 115 ms after a change to pacing. One run of each. It takes plain use.

## Fix

None has been tried yet.

## Test

Cannot be tested: it was seen in a run by hand, and no script has been written yet.
