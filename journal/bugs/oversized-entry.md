# oversized-entry

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A consumer makes a log commit 22 MB in one entry. At the next restart every replica cuts its log there, with all tenants' later messages.

Trigger: the group has a dead-letter topic, and is behind on the parents of a wide merge. Its worker reports false failures, and so parks 100 sub-keys of 7 KB in each parent. The child inherits them all in one `Command.Release`.

## Cause

`Recovery.frameAt` reads no entry over `Entry.MAX_BYTES` (16 MiB), but nothing that writes or replicates an entry checks that limit, and `Recovery.tidy` truncates. `ParentGate.onFinished` puts no bound on what a child inherits: `MergeRows` counts only what was parked before the merge. `Failures.onFailure` limits keys in characters, not in bytes.

## Fix

- Recovery cuts no entry for its size, unless it [can never have been sent](unsent-entry.md), so a folder that holds an oversized one opens. It checks such an entry in pieces first, since a damaged length looks the same.
- A lane inherits at most 12 MiB of parked sub-keys (`ParentGate`).
- Every path that builds an entry keeps to 16 MiB: `Batch` leaves out a command that does not fit, as if it were out of date, and the controller takes at most 8 MiB of news at once. `Entry.create` checks the limit before anything is written.

## Cost

A group that parks more than that in the parents of one merge stops at their child, with a warning in the leader's log, until some are released ([parked-too-much](parked-too-much.md)). Before, it stopped or cut the whole log. No format changes.

## Test

`OversizedEntryTest`, `OversizedEntryIT`, `StoreTest.anEntryOverTheLimitIsRecovered`, `BatchTest`; and `ControllerEntryTest`, in which the controller stops if its limit is removed.
