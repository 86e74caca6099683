# expired-replay-stored-again

- Status: open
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

A restore and a mirror infer names' numbers from the messages that they copy, and an archive holds no watermarks. A dropped name is recovered from the messages that are retained.

## A fix

None was built. A restore could read all of the archive for its numbers, at the cost of a full read, or manifests could carry the watermarks.

## Test

[Its script](../../testing/repro/copies/expired-replay-stored-again).
