# exit-in-a-callback-strands-futures

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop.** 100 sends fail together, and the first one's callback calls `sys.exit`. The other 99 futures never end, even after `abort()`.
- *Promise:* python.md, a send fails at its `deadline`.
- *Cause:* `SystemExit` leaves the loop at `_sender.py:216`, and `:200` forgets the rest.
- *Right:* every future ends.
- *Kind:* one callback's failure cuts short a loop of completions.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/reports/exit-in-a-callback-strands-futures.sh).
