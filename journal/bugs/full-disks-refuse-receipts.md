# full-disks-refuse-receipts

- Status: fixed
- Class: Stops
- Found by: a model, by reading

## How it showed

In the simulator, disks that were down to their reserve refused an archive's receipts. An archive holds retention until its receipts are saved, so it could free nothing.

## Cause

Receipts are ordinary messages.

## Fix

While its disks are full, a leader lends topics of receipts its log's share of a sixteenth of the reserve.

## Cost

Each new leader lends that much again, and any topic that is named like one of receipts may borrow it.

## Test

`DiskFillTest.fullDisksTakeAFewReceipts`.
