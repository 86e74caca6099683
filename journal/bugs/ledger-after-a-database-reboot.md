# ledger-after-a-database-reboot

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

The example `PostgresLedger` waits for ever on a dead socket.

## Cause

PostgresLedger.pool sets no socketTimeout and no tcpKeepAlive. A call that has timed out keeps its place (Scheduler.isStuck), so two such calls stop a worker for good.

## Fix

None yet.

## Cost

None yet.

## Test

`LedgerDatabaseRebootIT`.
