# repair-during-merge

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A repair's late answer deletes a merged segment's neighbours, and the peers then drop theirs. 43 messages were on no disk, and the group got 0 of 1,086, while health said healthy.

## Cause

A replica asks a peer what it has for one damaged segment, and merges that segment with its neighbours before the answer arrives. The merge succeeds, since the damage is in no record.

`SegmentRepair.plan` then takes `ours` from the archive as it is now, which is the whole merged segment, and swaps that for the one narrow segment that it asked about. The neighbours are deleted, and the checkpoint no longer names them. Nothing notices: a segment that is not listed is not damaged. Peers take it for trimmed, and give up their own copies at their next refill from this replica.

## Fix

A repair gives up if its own segments now reach beyond the peer's answer. And an absence is no longer taken for a trim anywhere:

- Every delete and swap goes through `Archive`, which first asks the committed state (`Inventory`) whether the files that remain hold every retained run of those that go. A refill checks the peer's files in the same way, for the numbers that it would give up.
- A peer sends what its committed state retains (`RetainedRuns`) with each list of segments and each checkpoint. Only that lets a replica drop what it has not seen trimmed. A full replica compacts its own files by it, and no longer takes a peer's.
- `Audit` compares the bytes that the lanes retain with those that the index files list. A replica with a hole logs an error, reports it to health, and fetches it from each peer in turn.

The simulator has a fault for late answers to repairs (`LATE_REPAIR`). Every seed checks that no replica ever had a hole, and that each voter's disk has every retained message (`Copies`). As first written, that fault did not find this bug in 200 seeds with the fix removed. It now can, but rarely (`PastBug.LATE_ANSWER_TO_A_REPAIR`): one search found it within 107 such seeds, and one on a later commit missed it in 1,200. `RepairDuringMergeTest` is what reliably holds the fix.

## Cost

Protocol between nodes: `Segments` and `CheckpointChunk` have one more field, so this version does not refill from or repair with the last. No file changes. Each delete and swap first reads some index nodes, off the loop: about log n for each lane with runs on both sides of it. A replica that holds the only copy of part of its open segment refuses to refill, and stays behind, until that part is trimmed.

## Test

`RepairDuringMergeTest`, `RepairDuringMergeIT`, `HoleTest`.
