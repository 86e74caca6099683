# copies-in-a-stall

- Status: open
- Class: Delays
- Found by: a lead of the second session

## How it showed

50 producers each sent 1 MB over one link of 100 Mbit/s. With three nodes on a fifth of a core, the link carried 102 and 201 MB, against 52 and 64 on three cores. All were saved, in up to 22 s.

In simulation, while every node was stalled for 2.5 s, a send went 19 times.

## Cause

A producer goes round a node that has been silent for a second. When the relay was silent too, the best other "relay" was that node itself, which it left again at the next tick. Each round began its back-off anew.

## Fix

In part, by a change that was built, run and kept. A node that is unusable is no relay to itself. A send of 50 KB now goes 6 or 7 times in that stall, and one of 900 KB at most 5.
The starved run is no better for it: the link carried 151 MB, with five elections, after each of which a new leader needs the messages again.

Since [a link that leaves a question unanswered is probed](question-on-a-cut-link.md), the 50 KB go 5 times, on each of 8 seeds. With five nodes they go 5 or 6 times, and through relays 4 to 7, as before.
Both changes were built and run.

**Still open:** it goes back to a silent relay whose connection holds a copy already. A producer cannot tell a stalled node from one that is cut off, so each must get one copy. To stop there, an outbox would have to keep a round open on each connection. That was not built.

## Cost

None.

## Test

`LargeSendCopiesTest.whileEveryNodeIsStalled…`, of which `…NoneIsSentASecondCopy` is marked.
