# ledger-blames-a-refused-login

- Status: fixed
- Class: Wrong answers
- Found by: reading the example against its libraries

## How it showed

The database refused logins, and the example ledger dead-lettered 60 of 60 sound payments. Behind a table lock, its pool of two also came to hold eight backends.

## Cause

It took any SQLSTATE of class 22 for bad data, and a refused login can give 22023. And the driver's `socketTimeout` closes a socket, but cancels nothing.

## Fix

Only the errors of executing the statement are judged. Each connection has a `statement_timeout` that is shorter than the socket's.

## Test

`LedgerOutageIT`. It refuses logins by renaming a role, which gives the same code as the missing time zone that showed the bug.
