# damaged-cluster-file-undoes-a-restore

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A bit flipped in `node/cluster` between `cluster restore` and the start. The node ran under the old ID, and an old bookmark skipped 1,000 of 1,500 new messages.

## Cause

A damaged file was read as a missing one, and until the first start nothing else knew of the restore.

## Fix

The restore also writes `node/cluster-copy`. If either file is there and neither is sound, the node ends with status 2, and says what to do.

## Cost

One more file, which a5a6928b ignores. A folder that an earlier release restored gets its copy at the next start; if its only file is damaged before then, it needs an operator.

## Test

`DeclaredRestoreTest.andDamageBeforeTheFirstStart` and `aNodeThatCannotReadTheIdDoesNotRunUnderTheOldOne`, and the script of this name in `testing/repro`.
