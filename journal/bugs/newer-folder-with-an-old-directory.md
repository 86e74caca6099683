# newer-folder-with-an-old-directory

- Status: fixed
- Class: Stops
- Found by: a developer's attack on [node-newer-than-the-backup](node-newer-than-the-backup.md)

## How it showed

Node 5 of five is down at a backup. Later it runs for under a second, and is then down until after the others have been restored and have acknowledged messages. Its folder is not emptied, though the runbook says to.
When it starts, both other replicas of one of its logs count as having lost data, and the log never opens again. Their files are intact, but [no command revives it](../holes.md#no-command-revives-a-log-from-one-copy).

In the simulator it showed after runs of 20, 100 and 400 ms, and not of 1.2 s.

## Cause

A folder is known to be newer than the backup by its directory, which is saved up to a second late, unless [the catalog has changed](gives-way-with-a-lost-topic.md). Its replicas save the others' epochs at once. So this folder passes for one from before the backup, and its epochs supersede the restored ones.

## Fix

[A restore is declared](../declared-restore.md), and the restored cluster has a new ID. The missed folder has the old one, however briefly it ran, so nobody hears its epochs.

If the operator leaves out the command too, its logs acknowledge nothing until it is back, since [the backup's pledges are released](released-pledge-returns.md). They then close, and the restore must be done again.

Also built and run: a node hears no replica of a later term until it has saved that term. It passed the test, but would have slowed every restart after an election.

## Cost

One more step in a restore.

## Test

`DownAtTheBackupTest.andTheyReopen`; without the command, `itsLogsTakeNothingBeforeItsReturn…`.
