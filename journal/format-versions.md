# A value is written in the oldest format that holds it

A new field is annotated `@Since(n)`. While it is zero or empty, the bytes are exactly the old ones; otherwise a three-byte prefix names the version.
New code uses such a field only once the controller has committed that version, which it does when an operator asks and every node has it.
Until then any node can be rolled back.

## The problem
`Codec` derives the format from a record's declaration, and could not skip a field. It is the disk format too. A directory from an older build was reported as damaged,
and the remedy for damage is to fetch the data again from peers.

## Options
None of these was measured: they differ in what they cost to build, and in how they fail.

| option | cost | why not |
| --- | --- | --- |
| Protobuf or SBE | Rewriting every record, and a second schema | The record would no longer be the schema |
| Kafka's way: negotiate a version, and pass it to every encoder | A parameter through every call. Clients pipeline requests before `Welcome` | A forgotten argument writes a format that a rollback cannot read |
| Tagged fields that old readers skip | A byte in every record | An old replica would skip a field of a log entry, and diverge silently |
| **The oldest version that holds the value** | Nothing until a field is added; then one reflective pass for values of that type | Chosen. An old reader fails by name, and never guesses |

The prefix is `80 00`, a varint of zero in two bytes, which no writer produces. So no existing frame changed.

Replies to clients are the exception: they are cut down to the version in the client's `Hello`, since clients are upgraded last.

## The gate
It is an operator's command, as Kafka's `metadata.version` is. Raising the version by itself, once the last node had been upgraded, would end the chance to roll back just when
the new release first carries all the load.

`UpgradeIT` compiles a second release from patched sources, with a field added to the entries that commit progress. Under load it upgrades, rolls back, upgrades, and raises the version.
It reads the logs on disk to see that the field appears only then, and that the old release refuses the directory by name.

## Weak points
- Nothing checks that new code asks `ClusterMetadata.format()` before it fills in a new field. The upgrade test of that release must.
- The pass over a value is not cached. Measure it before adding a field to `Append` or `Saved`.
- Entry headers, records and index tables are laid out by hand. They change only with the layout byte of `SmallFile`, and have no migration.
- A new cluster starts at version 1, and a newer client does not fall back by itself. Neither matters until there is a version 2.
