# pause-kills-a-sound-program

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

After a pause of its machine, `consume --exec` kills a sound program, blames it, and ends.

It is minor, and no message is lost. N65 allows the kill only if the program passes `--handler-timeout`, and this one had run for at most 0.5 s of it.
`consume` and its program are paused together for 7 s, with a timeout of 5 s. On waking it says `the program did not answer`, and ends with 1. It showed in 2 runs of 2, on a5a6928b. A program that answered at once on waking did not show it, in one run. The control pauses for 3 s, and runs on.
It was a lead of the findings in `groups`.

## Cause

`AnswerWindow.overdue` counted time in which `consume` itself did not run.

## Fix

It leaves out any long gap between its polls.

## Cost

On a starved machine a hung program is found later.

## Test

`AnswerWindowTest.aPauseOfThisProcessDoesNotCountAgainstTheProgram`. [Its script](../../testing/repro/edges/pause-kills-a-sound-program) showed it on real processes.
