# group-signal-blames-a-message

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

SIGTERM to the process group of `consume --exec`, as systemd sends it, leaves a sound message listed as stuck, and health offers to drop it for good.

The program was working through a backlog of sound messages. After the stop, `group describe` and `cluster health` say that the group is stuck on one, with `the program ended with status 143`, and print its `group skip` command.
It had one attempt, where failing-messages.md calls a message stuck after three failures or a timeout (N3, O27). Nothing is lost unless an operator follows the advice.

It showed in 2 runs of 2, and the control passes. It was not tried on a5a6928b.

## Cause

The program ends by the same signal, before `SinkFeeder.shutDown` has closed the worker. `ProgramSink.fail` blames the oldest unanswered message unless `abort` was called, and `Failures.isStuck` lists any failure that is a second old.

## Fix

A program that ends with the status of SIGHUP, SIGINT or SIGTERM blames no message.

## Cost

One that catches the signal, and ends with another status before it has answered, still has its oldest message listed.

## Test

`ProgramSinkTest`, and [its script](../../testing/repro/suspects/group-signal-blames-a-message).
