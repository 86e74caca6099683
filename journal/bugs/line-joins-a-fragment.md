# line-joins-a-fragment

- Status: fixed
- Class: Loss
- Found by: a tester who read 057b57cd (a model)

## How it showed

`consume --json >> FILE` filled its disk in the middle of a line. The next run appended its first message to that fragment, committed it, and ended with 0. Only 499 of 500 messages had a line of JSON. `read --bookmark` did the same.

## Cause

Nothing looked at how the file ended.

## Fix

`consume`, `read --bookmark` and an export read the file's last byte first. If they write JSON, they end the fragment with a newline: half an object cannot be taken for a message. Half a plain value can, as `12` for `1250`, so without `--json` they refuse the file.

They do not cut the fragment off, since another program may have written it.

## Cost

A loader of JSON still meets the fragment, on a line of its own. Plain output needs an operator to remove it.
A file that the command cannot open for reading through `/dev/stdout` is not checked.

## Test

`ConsumeIT.noMessageJoinsHalfALineOfAnEarlierRun`, and [its script](../../testing/repro/suspects/line-joins-a-fragment).
