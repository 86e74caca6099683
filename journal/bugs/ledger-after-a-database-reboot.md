# ledger-after-a-database-reboot

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

The example `PostgresLedger` waits for ever on a dead socket.

## Cause

PostgresLedger.pool sets no socketTimeout and no tcpKeepAlive. A call that has timed out keeps its place (Scheduler.isStuck), so two such calls stop a worker for good.

## Fix

The pool sets a `socketTimeout` of 20 s, which is within `handlerTimeout`. The call then throws, and its batch is offered again.

## Cost

A statement that takes over 20 s fails and is retried. That is safe, since the ledger drops duplicates.

## Test

`LedgerDatabaseRebootIT`.
