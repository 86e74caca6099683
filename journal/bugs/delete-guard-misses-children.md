# delete-guard-misses-children

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

After a split in a partition, `topic list` showed 0 messages, and a delete without `--force` dropped 100.

## Cause

Only the directory's lanes were counted.

## Fix

A topic's row counts every reported lane, and is partial if the directory lacks a seal. The delete itself now [asks every log](../commands.md).

## Cost

It needs format 5 and the new command line. In format 4, or while any log is silent, a delete without `--force` is refused. The topic's writes wait while it is closing: up to 3 s, or until the controller is back if it is lost just then.

## Test

`ViewsTest.childrenThatTheDirectoryLacksAreCountedAndMayNotBeAll`.
