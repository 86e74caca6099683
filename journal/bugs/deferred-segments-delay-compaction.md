# deferred-segments-delay-compaction

- Status: fixed
- Class: Stops
- Found by: a reader

## How it showed

A full follower had deferred over a hundred segments. A topic was deleted, and the follower had freed nothing 10 s later, though its log could take no message until it did.

## Cause

The compactor had one queue, and rested for 500 ms at each segment that it could not read. A segment to rewrite waited behind all the deferred ones: 8 minutes for 1,000.

## Fix

Unreadable segments wait apart. Each review tries one again, and so does a trim or a delete that reaches them.

## Cost

None.

## Test

`DeferredSegmentsTest.aDeleteFreesItPromptlyHoweverManySegmentsItLacks`.
