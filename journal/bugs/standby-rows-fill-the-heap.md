# standby-rows-fill-the-heap

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Empty copies from ever new sources ran two nodes of three out of heap.

## Cause

Each added a row of watermarks that no limit counted.

## Fix

The rows count for the standby's owner, and a copy that adds to them is refused at its ceiling.

## Cost

A mirror at the ceiling waits.

## Test

`NodeMemoryTest.aMirrorsRowsAreBounded`.
