# deduplication-fills-the-heap

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Its bound is for each topic, so three topics stop a node.

Trigger: three topics with the default limit on deduplication state, on a node with three logs and the default heap. Each gets a stream of new producer IDs, which send three messages each. The appends are well formed, and come over one plain socket only because that is quicker than a million clients. Effect: after about three million saved sends, none of them refused, the node ends for lack of heap. With one topic it refuses new producers and goes on.

## Cause

`TopicQuotas.mayRemember` bounds the state of one topic in one log, and nothing bounds their sum: nine times 64 MiB is all of the heap. The operator's guide says to raise the heap for several such topics, but whoever may create a topic decides how many there are.

## Fix

`HeapBudget` gives deduplication a third of the heap. Followers cannot refuse replicated state, so each log's leader admits against a part of that: the third, divided by the most replicas on any of the log's nodes, and by three at least. `DeduplicationShares` divides that part among the log's topics. A quarter is set aside in equal shares, so that greedy topics cannot shut out a modest one. Beyond its share a topic may hold four times what is free, so the largest is refused first. A topic that is new to a log is held to this at once.

## Cost

Defaults: on the default heap, a topic alone in a log holds 57 MiB there, and not 64; less beside other topics, or with `logs-per-node` above 1. Raising `--deduplication-memory` does nothing without a larger heap. The leader takes its followers' heaps to be as large as its own. Protocol: a node's report gives the limit in force, and the alert goes by that. Whoever creates hundreds of topics dilutes the equal shares: see [no-quota-by-principal](no-quota-by-principal.md).

## Test

`ManyTopicsOfProducersIT`, on real processes; `DeduplicationSharesTest`.
