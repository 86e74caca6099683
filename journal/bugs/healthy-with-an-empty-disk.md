# healthy-with-an-empty-disk

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

Health ends with 0 while a replaced disk is empty, so a script wipes the next one. A group read 0 of 20,000.

## Cause

Until it has the directory, an empty node reports no replica at all, and Health.checkReplicas looks only at those that are reported. Leaders go on listing it as in sync for about 1.4 s after the old process has ended (FollowerProgress). Admin.inspect retries until the new process answers, so a health command that begins in that time meets both.

## Fix

None yet.

## Cost

None yet.

## Test

`ReplaceDisksInTurnIT`.
