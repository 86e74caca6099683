# timestamps-go-back

- Status: open
- Class: Wrong answers
- Found by: the check, in the third session

## How it showed

Every node's clock was 60 days ahead for 5 s, and was then put right. Two minutes later `Delivery.timeMillis` fell by 60 days, within lanes and from parents to children (G1.11). Nothing was lost, doubled or reordered, and seeks by time skipped nothing.

## Cause

It is the cost of mending [timestamps-stay-ahead](timestamps-stay-ahead.md). A log whose time is over 30 days ahead of the clocks begins a new `Era`, and a timestamp shows only the time of day.

## Fix

None keeps both promises. Once a message has been delivered with a time that is 60 days ahead, the next is either no earlier, and so far from the clocks (G1.12), or follows the clocks, and so goes back (G1.11). The first was the old behaviour: it lasts twice as long as the error, and every seek by time misses meanwhile.

Nor can the wrong time be refused. After a restart, clocks that are all 60 days ahead look exactly like a cluster that was switched off for 60 days.

Order messages by their lineage and offsets, and not by their times.

## Cost

None.

## Test

`ClocksGoBackTest.timestampsNeverGoBack`, and `testing/check/run eras`.
