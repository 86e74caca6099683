# crashing-message-is-never-stuck

- Status: fixed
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

When the program fails, its oldest unanswered message takes the path of [a call that has timed out](timed-out-message-is-never-isolated.md), by a `HandlerEndedException`. It is reported and isolated, and at later starts [other messages go first](crashing-message-goes-first.md). The other unanswered calls count as never made.

A message that [kills the worker's own process](message-kills-its-worker.md) is found in another way.

## Cost

A program that works on several messages at once, or that fails on all, may have a sound message listed as stuck until it is next handled.

## Test

`ConsumeIT.aMessageThatEndsItsProgramIsStuckAloneAndCanBeSkipped`.
