# read-skips-a-lane-without-a-manifest

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A copier was killed between a receipt and its manifest. The lane was sealed and retired, and `read --archive` gave a sub-key's second message without its first.

## Cause

A read assumes that no lane is retired before a manifest has it, but the copier had reported progress at the receipt.

## Fix

[Progress follows the manifest](../progress-follows-the-manifest.md), which makes that true.

## Cost

That of [ended-archive-lets-messages-expire](ended-archive-lets-messages-expire.md).

## Test

`ArchiveFaultsIT.anArchiveThatCannotGoOnCommitsNothingMore` shows that a receipt alone commits nothing.
