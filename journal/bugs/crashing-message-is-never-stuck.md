# crashing-message-is-never-stuck

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

A message that crashes the program of `consume --exec` stops its lane, is never reported, and cannot be skipped.

It breaks O8, O27 and G2.2. The program ends on one message, as on an uncaught exception. A supervisor starts `consume` again each time.
In 40 s, 0 of 100 messages of other keys are handled. `group describe` lists nothing as stuck, and `group skip` says `group g is not stuck on` that ID. It showed in 2 runs of 2, with 11 and 7 starts, on a5a6928b.
In the control the program answers `retry`. The message is listed and skipped, and all 100 are handled. It was a lead of the findings in `groups`.

## Cause

`Inbox.fail` reports a failure only from the second attempt on, and each process makes only one. The leader counts nothing against a message whose worker ends. It is kin to exec-timeout-is-never-stuck.

## Fix

None yet. Report the failure as the slice is returned. For workers that die, have the leader list the first message of a slice that has lost several workers at one offset.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/edges/crashing-message-is-never-stuck).
