# lone-skip-is-presumed-stored

- Status: fixed
- Class: Loss
- Found by: a model, by reading what is left of [fresh-skip-is-presumed-stored](fresh-skip-is-presumed-stored.md). It has been shown only in the simulator

## How it showed

A topic has 60 lanes, and another producer's messages have expired in them. A named producer stores rows 0 to 39, each for another order, but skips one. It then sends that row with `replaying`, and gets `PRESUMED_DUPLICATE`. The row was never stored, and none of its name's rows has expired.

It takes a producer that breaks the second rule of numbering, and either `replaying` or a5a6928b's Java client, which always behaves as if that were set. Other clients fail the send as unknown.

## Cause

A search suspects a skip only if it finds a lower number of the name in the row's lane or its ancestors. Here there is none, and the lane has been trimmed. The name's floor has passed the row, so the watermarks no longer say how far it had got in that lane.

After a planned switch, a lower number of another sub-key [does not count if it may be a copy](switch-stops-an-honest-replay.md), and the lane need not have been trimmed. Any record may be one in a topic from format 4, or in an ancestor in another log, since no message between logs dates a lane's copies. A search that has no room left for positions may miss one of the same sub-key too.

## Fix

Nothing is presumed. A row that no search finds is refused as unproved, which every client takes for a failure. With `replaying`, a new client reports it and goes on. [The options](../unproved-rows.md) are weighed on their own page.

## Cost

An honest replay of expired rows now leaves rows for someone to check. A client of the last release stops at the first.

## Test

`SkippedRowsTest.aSkippedRowIsNotConfirmedInALaneThatHasNoLowerOne`, `NamedProducerIT`, and [its script](../../testing/repro/copies/lone-skip-is-presumed-stored), which can use the last release's client.
