# late-relief

- Status: open
- Class: Delays
- Found by: `ReliefTest`, once undoing the pledge had changed its run

## How it showed

A broker was suddenly given 2.4 times what it can take, and a write waited 5.2 s, against a limit of 5 s. Eight other seeds gave 1.8 to 4.7 s.

## Cause

Only partly traced. `TopicDelay` judges a period only if sends were saved in it, so the longer a commit takes, the later it finds an overload. The moves began after 0.9 s and were sealed after 1.6 s, against 0.5 s and 0.9 s in the best seed. By then 6,500 sends were waiting. They took over 5 s to clear, and 12,000 duplicates arrived in the run.

It is not the time in which a new leader sheds nothing ([sudden-overload](sudden-overload.md)): this one had led for 6 s.

## Fix

None tried yet.

## Cost

None yet.

## Test

`ReliefTest.aSuddenLoadOfOverTwiceWhatABrokerCanTakeIsShedInTime`. Its mark accepts a pass, since most runs pass.
