# export-trusts-a-short-log

- Status: fixed
- Class: Wrong answers
- Found by: `ExportTest`, seed 8, once its trace had moved

## How it showed

An export of damaged folders named one lane of a log as missing, and said nothing of a second, with 30 saved messages.

## Cause

It took the folders to have every commit of that log, although a child in another log showed a lane that they lacked. Which damage passed for the log's end was not traced.

## Fix

Such a child voids that belief for all the log's lanes.

## Cost

None.

## Test

`ExportTest.anyFoldersGiveEachSavedMessageOrNameIt`.
