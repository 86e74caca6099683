# overlapping-ledgers

- Status: fixed
- Class: Loss
- Found by: a tester of the clients

## How it showed

The example `Ledger` erased booked payments if its replacement started before it had ended. The book held 765 of 900 events, and the group had no lag.

## Cause

Nothing locked the book, and each process cut it back to its own idea of the end before every entry.

## Fix

A ledger locks its book before it reads it, so a replacement waits.

## Cost

None.

## Test

`ReplacedLedgerIT`.
