# expired-replay-stored-again

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A named producer replays a row that has expired, in a log that has no trace of its name. The row is stored again, under the same ID, and the answer is `STORED`. A handler that is idempotent by the ID is not harmed, if it remembers for longer than the topic's retention.

- **Promises:** J20 and N48.
- **Trigger:** ten rows are stored, handled and archived, and they expire. The topic is restored with the default scope, and the outbox replays them.
- **Effect:** all ten were stored, and the group got all ten again. At the source, the same replay stored none.
- **Control:** after a restore with `--messages all`, it stored none.

By reading, the same follows a forced promotion of a standby that began after the rows had expired, and [a name that was dropped](../../docs/named-producers.md#spare-names) for lack of room. A dropped name's retained rows are also stored again if it was dropped before format 6.

## Cause

A restore and a mirror inferred names' numbers from the messages that they copied, and an archive held no watermarks. A dropped name is recovered from the messages that are retained.

## Fix

Copiers read the source's watermarks, and give them to the standby or save them in the archive (`NameCarrier`). A restore takes the latest, and reads the messages that came after them. `archive expire` saves the numbers of what it deletes. [The options](../second-copies.md) are on their page.

A dropped name's expired rows are [still stored, and are reported](unprovable-replay-stored-again.md).

## Cost

Not timed. Each copier asks the topic's logs for its principals every 2 s, and an archive's asks for all its names every 10 minutes. A restore of an archive with no saved names reads all of it.
If a copy begins after rows have expired, and is promoted or restored before it has caught up, the rows that it had yet to reach are unproved. A replay used to fill those in.

## Test

`ExpiredRowsIT`, `ArchiveModelTest`, `NamesakesTest.aRestoreIsToldOfPrincipalsAndOfExpiredRows`, and [its script](../../testing/repro/copies/expired-replay-stored-again), which now stores none of the ten.
