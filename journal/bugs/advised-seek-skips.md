# advised-seek-skips

- Status: fixed
- Class: Loss
- Found by: a tester, on real processes, before it was released

## How it showed

A topic had 200 messages in eight lanes, and `consume` fed `head -1`. The error named a `group seek` to a time. After that seek the group got 100 of the 200.
With the keys sent in the opposite order, it got all 200.

## Cause

The time was that of the oldest line that this process had written. But a seek moves every lane, and others had older messages unread. It also forgets parked sub-keys.

## Fix

The error names `--to beginning`. It still gives the time, and says what a seek to it skips.

Subtracting the group's lag was rejected. The lag in seconds leaves out dead letters, and is unknown while a leader does not answer.

## Cost

The named seek repeats all that is retained.

## Test

`ConsumeIT.theSeekThatADeadReaderIsToldOfSkipsNothing`.
