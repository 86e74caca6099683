# timestamps-go-back

- Status: fixed
- Class: Wrong answers
- Found by: the check

## How it showed

Every node's clock was 60 days ahead for 5 s, and was then put right. Two minutes later `Delivery.timeMillis` fell by 60 days, within lanes and from parents to children (G1.11). Nothing was lost, doubled or reordered, and seeks by time skipped nothing.

## Cause

It is the cost of mending [timestamps-stay-ahead](timestamps-stay-ahead.md). A log whose time is over 30 days ahead of the clocks begins a new `Era`, and a timestamp shows only the time of day.

## Fix

No one time can both follow the clocks and never go back, so a delivery has two. `timeMillis` is the time of day. `logTimeMillis` has the era too, and never goes back along a lineage. Pages now carry the era, and a dead letter keeps it in a header.

## Cost

`Delivery` has one more component. Outside era 0, a page takes two more bytes for each message.

## Test

`ClocksGoBackTest.aLogsTimeNeverGoesBack` and `norDoesASubKeys…`, and `testing/check/run eras`.
