# same-file-names

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A timed-out download deletes the files that a compaction has just installed, on one replica.

## Cause

A replica repairs a segment from a peer that has compacted it, and compacts it to the same bytes, and so to the same names. Its disk stalls as the compaction is being installed, and the download times out meanwhile.

`SegmentRepair` then calls `Archive.discard`, whose deletes follow the renames of `Compaction.install`. The checkpoint names files that are gone, and the sources are deleted too. The replica soon notices, and fetches them again: one copy is lost until a peer answers. The control has no stall.

## Fix

A compaction, a repair and a refill each claim the names that they are after (`Swap`, `Archive.claim`), and files are deleted only when nobody claims or uses them.

## Cost

None.

## Test

`SameFileNamesTest`.
