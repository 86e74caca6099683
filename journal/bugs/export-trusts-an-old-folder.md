# export-trusts-an-old-folder

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

An export was given one node's snapshot, and the folder of a node that had stopped early. It wrote 2,000 messages of 3,000, said "None is missing", and ended with 0, in two runs of two. That breaks N70 and O17.

## Cause

`LogCopies` took any two replicas of three for proof. Nothing in a folder shows that it is an old copy.

## Fix

Without the third replica, each open lane is unproven, and the status is 3. `--vouch` gives the operator's word that no folder is old.

## Cost

A script that exports two folders must add that flag. Old copies of both replicas that saved a message still pass for intact, since they look like a cluster that stopped earlier.

## Test

`ExportTest.anOldCopyBesideANodeThatStoppedEarlyProvesNothing` and `ExportIT`; and [its script](../../testing/repro/suspects/export-trusts-an-old-folder).
