# replay-hides-a-lost-history

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

Health says that the log has all the messages of a folder that was set aside, and to delete it, though it has the only copy of 100.

It breaks N5 and N3. Nobody vouches. The lost history has 100 plain messages, and then 500 rows of a named producer. After the rollback the lane gets 100 other messages, and the named producer replays its rows.
Node 4 returns, and sets its folder aside. Health then says `The log has all its messages ... Delete it`, and the topic has 0 of the 100. It showed in 2 runs of 2. With 101 other messages, all are copied. It also shows on a5a6928b.

## Cause

`HistoryCopier.search` finds where two histories part by a binary search, which compares one message's ID at each probe. It takes a match for proof of an equal prefix.
But a replay or a retry has its old ID, and may land on its old offset. One such match at a probe hides all before it. The pages have history stamps, which it does not compare.
By reading, `FinalCopy` shares this, and so does the export's `LogCopies.agrees` ("two histories do not meet again").

## Fix

The copier also compares the two messages' log times and history stamps. The times serve in format 4. The export compares times too, which no test shows.

## Cost

Two more comparisons where a message repeats. No format changed.

## Test

`LaterHistoryTest`; on real processes, [its script](../../testing/repro/suspects/replay-hides-a-lost-history).
