# read-trusts-an-old-copy-of-an-archive

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

With an old copy of an archive, `read --archive` skips a retired lane's messages, reports no gap, and ends with 0.

It breaks H1, H2 and N67. An archive's folder is copied. A lane then gets 100 more messages, splits and is retired. A read with the copy gives 200 of 300. Its bookmark then skips the other 100 in the real archive too. In the control the copy is up to date. It was shown on a5a6928b.

## Cause

`LiveReader.read` skips `checkParents` once an archive was read, and marks absent parents as finished. `ReadCommand.readBefore` checks only the identity and the group, which a copy shares. read-skips-a-lane-without-a-manifest has the same assumption, but committing only at a manifest would not mend this.

## Fix

None yet. Refuse if a retired ancestor is not known to be whole in the newest manifest.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/buckets/read-trusts-an-old-copy-of-an-archive).
