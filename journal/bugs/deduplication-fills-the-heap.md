# deduplication-fills-the-heap

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Its bound is for each topic, so three topics stop a node.

Trigger: three topics with the default limit on deduplication state, on a node with three logs and the default heap. Each gets a stream of new producer IDs, which send three messages each. The appends are well formed, and come over one plain socket only because that is quicker than a million clients. Effect: after about three million saved sends, none of them refused, the node ends for lack of heap. With one topic it refuses new producers and goes on.

## Cause

`TopicQuotas.mayRemember` bounds the state of one topic in one log, and nothing bounds their sum: nine times 64 MiB is all of the heap. The operator's guide says to raise the heap for several such topics, but whoever may create a topic decides how many there are.

## Fix

None yet.

## Cost

None yet.

## Test

`ManyTopicsOfProducersIT`.
