# ended-archive-lets-messages-expire

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

An archive's volume went back to a snapshot, and its copier was restarted whenever it ended. 1,000 of 1,000 later messages expired, and no command could read them.

## Cause

A copier reported progress at its receipt, before the keeper found that it could write no manifest.

## Fix

[Progress follows the manifest](../progress-follows-the-manifest.md).

## Cost

Progress is reported up to a third of a second later, and each copier reads every manifest. No format changes, so a copier of a5a6928b still has the bug.

## Test

`ArchiveFaultsIT.anArchiveThatCannotGoOnCommitsNothingMore`
