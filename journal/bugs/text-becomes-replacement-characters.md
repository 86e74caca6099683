# text-becomes-replacement-characters

- Status: fixed
- Class: Wrong answers
- Found by: a review, and a search for its kind (both by models)

## How it showed

By reading. Four places put U+FFFD in place of what they could not convert, and went on.

| where | what | now | test |
| --- | --- | --- | --- |
| TypeScript's `send` | Half of a surrogate pair in a value, or in a header's value | A `TypeError`, as for a key | "any message arrives as sent", in `clients/test` |
| The Kafka port | A header's name that is not UTF-8 | The name is `hex:` and its bytes. A rejection would fail its whole batch | `KafkaBadInputIT.aHeadersNameThatIsNotUtf8KeepsItsBytes` |
| The bridge's file of Kafka settings | A value in Latin-1, which Kafka's own tools read | Refused, by the setting's name | `KafkaSettingsTest` |
| A node's `BRAID_` variables | Bytes that its locale cannot decode, so that two zones could become one | Refused, as its flags were | `ServerSettingsTest` |

## Cause

`Buffer.from`, `new String` and the JVM's reading of its environment all replace in silence.

## Where else we looked

Every conversion between text and bytes in the modules and the clients was read.

- The Java client refuses half a pair in keys, sub-keys, headers' names and producers' names, and takes values only as bytes. So does Python.
- The names of topics, groups and principals are ASCII, so altered text is refused there.
- The command line refuses an argument that it could not decode, `produce --json` a line that is not UTF-8, and a node such a value in its file.
- `consume --json` and `read` escape bytes that are not UTF-8, and the Kafka port keeps such a key in a header.
- A worker's name and a handler's error are only for people, and may still be altered.

`produce` without `--json` has [its own page](produce-keeps-carriage-returns.md).
