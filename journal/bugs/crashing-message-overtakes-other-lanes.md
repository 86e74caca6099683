# crashing-message-overtakes-other-lanes

- Status: open
- Class: Delays
- Found by: the fix of [crashing-message-goes-first](crashing-message-goes-first.md), of which it is what is left (a model)
- Summary: While one message keeps ending the program of `consume --exec`, other lanes may get only 250 ms of work at each start, until it is skipped

## How it showed

While one message keeps ending the program of `consume --exec`, other lanes may get only 250 ms of work at each start, until it is skipped.

With 2,000 messages over eight lanes, on a busy machine, the sound ones took 3, 3, 4, 4, 4 and 5 starts. In one lane they take 3. The message is listed as stuck throughout.

## Cause

A leader holds the message back only for its own lane's backlog. The worker then puts it off for `Scheduler.HEAD_START_NANOS`, after which it takes the first gap among the calls.

## Fix

None has been tried. The worker could go on putting it off while other calls are under way, for the 30 s that its retries already yield. It cannot tell this message from one that has timed out, so that would delay those too.

## Test

`SlowFailuresTest.aMessageThatEndsItsHandlerGoesAfterOtherLanes` is marked.
