# pipe-with-idle-loses-lines

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

`consume --idle` fed a pipe without `--accept-loss`. Its reader was killed, and missed 1,180 of 5,000 messages.

## Cause

`--idle` and `--count` excused the flag, though they do nothing about the reader's buffer.

## Fix

Every pipe needs `--accept-loss`. The error names `--exec`, a file and `braid read`. Even one line is lost if its reader dies with it; and to print it without committing would give a loop of `--count 1` the same payment for ever.

## Cost

Scripts that pipe `consume` must change: see the changelog.

## Test

`ConsumeIT.whatIsLeftInAPipeIsDeliveredAgain`
