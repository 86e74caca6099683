# copier-through-a-rollback

- Status: open
- Class: Loss
- Found by: the developer who fixed [mirror-of-a-rolled-back-source](mirror-of-a-rolled-back-source.md), by reading

## How it would show

Two disks of a log go back to snapshots while a copier of an archive or a mirror holds one of its lanes. The copier writes its next batch, and is killed before it compares its last messages with the source.
The copy then lacks the messages that took the reused offsets, and nothing says so. They stay at the source until retention drops them. A rollback also goes unnoticed if the last copied message has expired.

## Cause

A copy knows a message by its lane and offset, and a delivery does not say which history of its log it belongs to.

## Why it is open

The whole fix is to name that history in every page, which needs a new format. Until then, replace a standby and an archive after any rollback, as their guides say.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/copier-through-a-rollback).
