# copier-through-a-rollback

- Status: fixed
- Class: Loss
- Found by: the developer who fixed [mirror-of-a-rolled-back-source](mirror-of-a-rolled-back-source.md), by reading

## How it showed

Two disks of a log went back while a copier held one of its lanes. The copier wrote its next batch, and was killed before it compared its last messages with the source.
The copy then lacked the messages that took the reused offsets, and nothing said so.

## Cause

A copy knew a message by its lane and offset. The copier went on from its own offsets, and only it could have noticed.

## Fix

A copier is a worker, so [history stamps](../history-stamps.md) now make it start again from its group's progress. The copy then refuses to go on, whoever is killed.

- An archive's keeper looks for every repeat in the archive, and no longer only each lane's last. It excuses one as expired only if it is old enough.
- A standby compares stamps as it applies a copy.

## Cost

Format 5, at both sites of a mirror, and new copiers. A keeper reads each object that a repeated batch overlaps.

## Test

`RolledBackClientsTest`, `RollbackTest`, `StandbyTest` and `MirrorGapsIT`; and [its script](../../testing/repro/suspects/copier-through-a-rollback).
