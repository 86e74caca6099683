# pipe-commits-unread-lines

- Status: fixed
- Class: Wrong answers
- Found by: using Braid as a new user would

## How it showed

A reader of `consume` was killed and restarted. It missed 1,378 payments, and its lag was 0.

## Cause

A write to the pipe counted as handling, though the pipe and the reader each buffer.

## Fix

`--exec` commits on an answer. Nothing that is still in a pipe is committed, and a pipe without end needs `--accept-loss`. A reader of a pipe that dies still loses its own buffer, and `consume` then fails and says so. See [the decision](../command-line-defaults.md).

## Test

`ConsumeIT`.
