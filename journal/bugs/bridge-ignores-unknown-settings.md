# bridge-ignores-unknown-settings

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

**Crash or hole; minor.** With `SECURITY.PROTOCOL=SSL` or `security.protocl=SSL`, the bridge copied 100 of 100 messages in clear to a plain port, and did not mention the setting.
- *Promise:* none is stated. A node's own file refuses unknown names.
- *Cause:* `KafkaSettings.java:43` passes on any name.
- *Right:* warn of a name that Kafka does not know.
- *Kind:* a mistyped setting falls back to its default in silence.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/reports/bridge-ignores-unknown-settings.sh).
