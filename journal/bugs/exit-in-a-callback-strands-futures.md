# exit-in-a-callback-strands-futures

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop.** 100 sends fail together, and the first one's callback calls `sys.exit`. The other 99 futures never end, even after `abort()`.
- *Promise:* python.md, a send fails at its `deadline`.
- *Cause:* `SystemExit` leaves the loop at `_sender.py:216`, and `:200` forgets the rest.
- *Kind:* one callback's failure cuts short a loop of completions.

## Fix

Every future is completed before whatever a callback raised is passed on.

## Cost

It takes the new client, and no new format.

## Test

`clients/test` runs "a callback that exits strands no future". See also [its script](../../testing/repro/reports/exit-in-a-callback-strands-futures.sh).
