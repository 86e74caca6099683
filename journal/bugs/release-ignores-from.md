# release-ignores-from

- Status: fixed
- Class: Wrong answers
- Found by: reading the code, and later reproduced

## How it showed

`Admin.releaseSubKey` returned, and the audit log said that dead letters were discarded, but they were replayed.

## Cause

A release does nothing to a sub-key that is released already, and discards no dead letter that has yet to be stored. The leader answered "done" without looking. Only the command line checked, and before it sent.

## Fix

The leader refuses a `from` beyond the last dead letter. After the commit, it answers "done" only if no dead letter before `from` is left to replay. So a repeat of the same release still succeeds.

## Cost

None.

## Test

`DeadLetterTest.aReleaseThatCannotDiscardWhatItAsksIsRefused`.
