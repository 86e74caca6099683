# confirming-producer-waits-at-a-ceiling

- Status: open
- Class: Stops
- Found by: a model, which attacked [confirmed rows](../confirmed-rows.md) before they landed
- Summary: Once a topic is a quarter over its deduplication memory, a Java producer's sends may wait or fail even in lanes that it has just written to

## How it showed

A topic's deduplication memory was lowered to 2 KiB, below what it held. Forty producers went on writing to the 100 keys that they had just written to. Of 15,894 sends, 62 waited over 5 s, and 3 failed at their deadline of 10 s, truthfully.
With 12 keys none did. fb4bf858 never refused a producer in a lane that it had written to lately, though it held far more, and so reached a ceiling sooner.

## Cause

A producer that confirms has given up those lanes' rows, so it needs new ones. At a ceiling it may have 8, or 64 for its oldest outbox, and the rest of its sends wait their turn.
By reading: if the heap's share is full too, it gets none beyond its room. Its oldest outbox may then wait until its deadline, since the rows of later ones cannot go before it.

## What has been fixed

Each refused outbox paused for up to half a second, and only the oldest was then sure of a row. So the pauses ran one after another. Now one that was refused a row goes as soon as it is the oldest.
In simulation, a producer sends bursts of 200 to 300 lanes. Some sends used to fail at their deadline, and now none waits a second.

## What is left

Such sends still take turns, at a round trip for each lane. They wait for longer if the oldest outbox never empties, or if the heap's share is full.
The producer could renumber a refused outbox whose sends are all known to be unwritten, which lets it confirm the rest. To refuse none, a log would have to go on charging for the rows that were confirmed. Until then, raise the limit, or the heap.

## Test

`ConfirmedRowsTest.atItsTopicsCeilingAProducerIsNotRefusedWhereItHasJustWritten` is marked. `andItsRefusedSendsDoNotPauseOneAfterAnother` shows what has been fixed.
