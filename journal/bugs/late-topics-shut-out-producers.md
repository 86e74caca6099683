# late-topics-shut-out-producers

- Status: fixed
- Class: Stops
- Found by: a tester's attack on the fix of [deduplication-fills-the-heap](deduplication-fills-the-heap.md), which caused it

## How it showed

Four topics were created in turn, and each took new producers until it was refused. An older topic that held nothing could then save no message.

## Cause

Each new topic was given a whole share, though the earlier ones had filled their larger shares. So the total passed the log's room, and there every topic was refused.

## Fix

A topic may take only what the unused shares of older topics leave. Any topic may hold 17 KB, or 200 producers, whatever the others do. The total is judged against the room of a node with one replica fewer, so a repair that brings a replica shuts nobody out.

## Cost

A topic that is created while others hold all the room is sure of only those 17 KB, until their producers fall silent: see [no-quota-by-principal](no-quota-by-principal.md).

## Test

`LateTopicsOfProducersIT`, on real processes; `DeduplicationSharesTest`.
