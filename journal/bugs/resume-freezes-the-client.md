# resume-freezes-the-client

- Status: fixed
- Class: Stops
- Found by: a tester of the clients

## How it showed

100,000 sends of one sub-key failed at their deadline, and each callback called `resume`, while the sending thread went on.
The client's thread was busy for over 240 s, so a producer of a sound topic got no answer either.

## Cause

Each `resume` removed every [held send](send-in-a-callback.md) from `PausedSubKeys`, and added it again. That is failures times held sends, and the slower the report, the more were held.

## Fix

A `resume` adds only the first held send again, which keeps the sub-key paused and every later message out of turn.
They [all fail](held-across-a-gap.md) when the callbacks have run, and the rest are added then, once.

## Cost

Between the two, the rest do not count towards [the limit on failures](forgotten-failures.md). The buffer bounds them.

## Test

`ManyResumesTest`, and the tester's script in `ResumeFreezesTheClientIT`.
