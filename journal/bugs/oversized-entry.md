# oversized-entry

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A consumer makes a log commit 22 MB in one entry. At the next restart every replica cuts its log there, with all tenants' later messages.

Trigger: the group has a dead-letter topic, and is behind on the parents of a wide merge. Its worker reports false failures, and so parks 100 sub-keys of 7 KB in each parent. The child inherits them all in one `Command.Release`.

## Cause

`Recovery.frameAt` reads no entry over `Entry.MAX_BYTES` (16 MiB), but nothing that writes or replicates an entry checks that limit, and `Recovery.tidy` truncates. `ParentGate.onFinished` puts no bound on what a child inherits: `MergeRows` counts only what was parked before the merge. `Failures.onFailure` limits keys in characters, not in bytes.

## Fix

None yet.

## Cost

None yet.

## Test

`OversizedEntryIT`, `OversizedEntryTest`.
