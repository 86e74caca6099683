# heap-by-percentage

- Status: fixed
- Class: Crashes and holes
- Found by: a tester, by reading and then from the JVM's flags, before it was released

## How it showed

With `-XX:MaxRAMPercentage=75` or only `-Xms` in `JAVA_OPTS`, a node took its own heap for every node's, though its machine had sized it.
A leader on a large machine could then [overfill a follower](../small-reasons.md#the-heap) on a small one. That crash itself was not run.

## Cause

Any flag of the heap dropped the whole paragraph of `node.options`, with the mark of an automatic heap. Its pattern also matched unrelated flags, such as `-XX:SoftMaxHeapSize`.

## Fix

Only `-Xmx` or `-XX:MaxHeapSize` drops the mark.

## Cost

Equal machines with a percentage need `-Xmx` for more deduplication state.

## Test

`JvmFlagsIT.aHeapCountsAsAutomaticUnlessItsLimitIsGiven`.
