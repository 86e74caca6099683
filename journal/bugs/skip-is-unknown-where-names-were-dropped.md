# skip-is-unknown-where-names-were-dropped

- Status: not a bug
- Class: Wrong answers
- Found by: a model, as what is left of [skip-is-unknown-in-an-old-topic](skip-is-unknown-in-an-old-topic.md)

## How it showed

In a topic that was created in format 4, a message expires. A named producer then stores rows 1 to 20 but for row 10. Row 10 fails as "unknown", where a5a6928b gives a `NumberConflictException` (J21).
The same holds for a topic that was a standby or was restored from an archive, and for one whose log has dropped a spare name. Nothing is lost or stored twice.

## Cause

The log cannot tell whether the name had records before those that it remembers, and retention has dropped the place to look.

## Why it is a limit

The answer is true, and [the guide](../../docs/named-producers.md#limits) states it.

Take two histories. In one, row 10 was never sent. In the other it was stored, handled and dropped, and its name was then forgotten. One relay replayed the rows around it, and left out row 10, which it knew to be confirmed. A second relay now replays row 10, and both have kept the rules.
The cluster holds the same records in both, and gets the same request. A conflict tells the caller to send the row under a higher number, which in the second history books a payment twice. So the answer is "unknown" in both.

Format 4 kept no trace of a forgotten name, and a copy has none of what expired at its source.

## Test

`SkippedRowsTest.aSkippedRowIsAConflictThoughOtherMessagesHaveExpired`, in format 4.
