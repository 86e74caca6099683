# bookmark-passes-dropped-lines

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss, at the reader. H2.
- Trigger: `read --bookmark place | loader`; the loader fails before it has taken one byte.
- Effect: `read` ends with 0, and the next run gives 0 of 200.
- Runs: 2 of 2. Control: a sound loader, 200.
- Cause: `ReadCommand.java:178-179`. Fix: `OutputPipe.awaitEmpty` before each bookmark, as `consume` does.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/bookmark-passes-dropped-lines).
