# heap-leaves-no-reserve

- Status: fixed
- Class: Delays
- Found by: an independent review, before any release had it

## How it showed

On three real nodes with heaps of 128 MB, one team created topics and groups until it was refused, at 17,080 lanes. Three other topics then had a sale in turn, and the second and third did not split. Before those topics, the same load had made 34 lanes.

## Cause

The limit on the number of lanes keeps a quarter more for hot keys. [The limit by the heap](no-memory-budget.md) kept nothing, so commands could take all of it. It binds first on a small heap, or on a default one that deduplication state has nearly filled.

## Fix

A new topic, a new group and a split by hand must fit with that quarter added (`NodeUses`, `LaneRoom`). Hot keys may use it.

## Cost

Where the heap is the limit, commands are refused a fifth sooner. Deduplication state that comes later can still take the reserve, until its rows expire.

## Test

`GrowthTest.aHotKeySplitsAfterNewTopicsHaveTakenAllThatTheyMayOfTheHeaps`.
