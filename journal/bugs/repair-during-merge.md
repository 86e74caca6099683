# repair-during-merge

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A repair's late answer deletes a merged segment's neighbours, and the peers then drop theirs. 43 messages were on no disk, and the group got 0 of 1,086, while health said healthy.

## Cause

A replica asks a peer what it has for one damaged segment, and merges that segment with its neighbours before the answer arrives. The merge succeeds, since the damage is in no record.

`SegmentRepair.plan` then takes `ours` from the archive as it is now, which is the whole merged segment, and swaps that for the one narrow segment that it asked about. The neighbours are deleted, and the checkpoint no longer names them. Nothing notices: a segment that is not listed is not damaged. Peers take it for trimmed, and give up their own copies at their next refill from this replica.

## Fix

None yet.

## Cost

None yet.

## Test

`RepairDuringMergeIT`, `RepairDuringMergeTest`.
