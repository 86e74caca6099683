# refusals-go-unlogged

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** at the HTTP port, a trace without `consume`, a look without `observe`, and a wrong token. At the Kafka port, a wrong token.
- **Effect:** each is refused, and none leaves a line in the log: 4 kinds of 4, in 2 runs of 2. **Control:** at Braid's own port, all four are logged.
- **Cause:** `HttpPort.java:101` and `KafkaSession.java:144` call no audit.
- **Fix to try:** send them through `AuditLog.onRefused`, and `Gateway.auditStranger`.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/refusals-go-unlogged).
