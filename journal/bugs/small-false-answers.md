# small-false-answers

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the operator's tools

## How it showed

Four commands ended with 0, and were wrong:

- `topic list` showed 0 messages while no leader answered.
- `cluster down --dir LINK` said "Stopped", and stopped nothing.
- `produce --json` stored `0.00000010` as `1.0E-7`, and half a surrogate pair as `?`.
- `group seek` to the future said that the group read from then.

## Cause

A missing report counted as an empty lane. A node's process was recognised by its path as text. A JSON value was parsed and written again. And a start in the future means the end, which the command did not say.

## Fix

The count says "or more". Paths are compared as files. A value is sent as it was written, and text that is not Unicode is refused. The seek says "the end".

## Cost

A JSON value keeps its spaces.

## Test

`SmallFalseAnswersIT`, and `CommandsTest.aJsonValueIsSentAsItIsWritten`.
