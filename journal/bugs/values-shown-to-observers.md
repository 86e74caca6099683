# values-shown-to-observers

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Class: Crash or hole.

- Steps: on a secured cluster, run `PostgresLedger`, and send `{"pan":"4111111111111111","cvv":"123","cents":5}`. With Prometheus's token (only `observe *`), run `braid group describe payments ledger` or `braid cluster health`.
- Expected: no value. By security.md, values need `consume`, and logs and metrics name keys and sub-keys.
- Got: `NumberFormatException: For input string: "{"pan":"4111111111111111","cvv":"123","cents":5}"`. The console shows it too. Dead-lettering a message also copies its error into the node's `AUDIT` line.
- Cause: the text of the handler's exception goes into the node's report, and parsers quote their input. The metrics keep only its class. Do the same for those who may not consume.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/user/values-shown-to-observers).
