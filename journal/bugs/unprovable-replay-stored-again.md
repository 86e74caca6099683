# unprovable-replay-stored-again

- Status: open
- Class: Wrong answers
- Found by: a model, as what is left of [renamed-replay-stored-again](renamed-replay-stored-again.md) and [expired-replay-stored-again](expired-replay-stored-again.md)
- Summary: A named producer's replay of expired rows may be stored again, if its principal changed with no `alias`, or its name was dropped for room
- Fix: argued

## How it shows

A named producer replays a row that has expired. It is stored again, and the answer is `STORED`, in two cases:

1. Its principal has changed, and has no `alias`. The copy has another ID. A row whose search takes over 3 s counts as expired.
2. Its name was dropped for room. The copy has the same ID.

Both are loud. The log commits a note ahead of the row, and health is degraded for 24 hours, or in the first case until there is an alias. The first replay is refused whole if it sends its namesake's last row within 3 s, as one that sends a batch does. One that waits for each row is refused once it reaches that row, or a retained one.

## Why no fix exists

Promise 8 bounds a log's state, so it cannot keep a fingerprint of every expired row, nor every name.

1. Principal `a` has stored rows 0 to 100 as `outbox`, and they have expired. `b` sends row 50 under that name. In one history it is `a`'s row 50, and in another `b` is a second service, with a row of its own. The log's state and the request are the same in both. To refuse would let `a` [stop any producer by taking its name](departed-namesake-stops-a-producer.md), and would stop two that share one. So the row is stored in both.
2. Once a log has had more names than its state can tell apart, two histories leave the same state: one in which this name has stored row 50, and one in which it has not. To refuse would stop new names in an old topic, and every producer that comes back with new rows.

A second model looked for a truer answer than `STORED`, and found none that format 6 can give.

| Attempt | Why it fails |
| --- | --- |
| Answer "unproved", and store nothing | `a` stores one row under a huge number, and lets it expire. Every row of `b`'s is then set aside |
| The same, only for a producer that is `replaying` | The guide says to leave that option on, and a log is not told of it |
| Store the row, and answer "unproved" | The second copy is stored all the same. It also stops a producer that is not `replaying`, and tells one that is that no replay will store the row |
| Answer "unproved" for a dropped name | A name that comes back with new rows, and one new name in 65, could never store any |
| Keep the digests of each name's last rows | It would catch a short replay, which is the usual one, but not a long one. It needs a new format, as does an answer of "stored, but perhaps twice" |

So this is the one open wrong answer that needs no changed disk.

## What is not yet loud

Format 5 has no place for the notes, and no name in a relayed send. An ID is a hash, so a log finds no namesake whose principal it was never told of. [The guide](../../docs/named-producers.md#possible-second-copies) lists those cases. All begin before `cluster upgrade`, but for a topic with more than 64 principals, and [some namesakes that meet only in a seal](../second-copies.md#a-change-of-principal).
A copy also lacks the numbers of expired rows until both clusters are in format 6, and a copier of this release has carried them.

## Test

`NamesakesTest.aReplayOfExpiredRowsThatWaitsForEachStoresNone` is marked. `aRowThatCannotBeComparedIsStoredAndReportedUntilThereIsAnAlias` and `SpareNamesTest.aDroppedNameWhoseRowsHaveExpiredIsReported` show the reports.
