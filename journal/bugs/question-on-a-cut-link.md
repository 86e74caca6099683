# question-on-a-cut-link

- Status: fixed
- Class: Delays
- Found by: tracing [others-over-50-ms](others-over-50-ms.md)

## How it showed

In `testing/check/run replaced`, 10 s after a cut of 15 s was mended, all of one producer's sends to that node waited, for up to 622 ms. In simulation they wait 1.2 s.

## Cause

A producer asks a log's other replicas who leads it. Only a link with sends in flight was probed, so a question to a node that was cut off stayed in its connection, and TCP backed off unseen.
The node then got its logs back, and sends queued behind the question until TCP's next try, or until the producer went round the node.

TCP tries at 12.6 and 25.4 s, which fits the real stall. But that run was not traced, so it may have had another cause.

## Fix

A link that says nothing for 150 ms after a question is probed, and so is abandoned if it stays silent for 3 s.

## Cost

One more small frame to a node that is slow to answer, at most twice a second. A node that stays silent counts as unusable after 1 s, and its link is dialled anew, though it was sent only a question.

## Test

`HandBackTest.nobodyWaitsForAConnectionThatHoldsOnlyAQuestion`. All four cases fail without the fix.
