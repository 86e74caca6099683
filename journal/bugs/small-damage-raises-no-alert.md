# small-damage-raises-no-alert

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A node finds 12 damaged files, and `BraidDiskDamaged` never fires.

It breaks N79: the alert's row is "a checksum failed". A byte of each `checkpoint`, `term` and `epochs` file went bad under a running node. It logged each, and saved it again. No alert fired, then or after a restart, so nobody is told to replace the disk. If the node is down as they go bad, the alert fires.

It came with 5b7c08d7. a5a6928b finds the damage at the restart, and the alert fires.

## Cause

`SmallFileScrubber.onScrubbed` only logs. It hits none of the three marks that `Counters` adds up as `braid_disk_damage_total`. Fix [sound-disk-is-called-damaged](sound-disk-is-called-damaged.md) too, or a mark there will raise false alerts.

## Fix

`SmallFileScrubber` hits the mark `log.file_damaged`, for a replica's files and for a node's own.

## Cost

None.

## Test

`ScrubTest.aFileThatGoesBadOnEachNodeInTurnCostsNothing`, and [its script](../../testing/repro/upgrades/small-damage-raises-no-alert).
