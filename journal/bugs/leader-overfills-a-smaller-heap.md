# leader-overfills-a-smaller-heap

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

A leader with 4 GB ran both followers of 600 MB out of heap.

## Cause

It admitted producers by its own heap.

## Fix

Nodes give their heaps as they introduce themselves, and a log goes by its smallest replica's.

## Cost

It needs format 5. State that was admitted before a heap shrank is not taken back.

## Test

`NodeMemoryTest.aLeaderGoesByItsSmallestFollowersHeap`.
