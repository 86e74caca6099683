# seek-under-slow-clocks

- Status: open
- Class: Wrong answers
- Found by: a tester who attacked the fix of [timestamps-stay-ahead](timestamps-stay-ahead.md)

## How it showed

Every node's clock was 40 days behind for a while, and was then put right. A seek to a true time in that spell skipped 918 messages that were sent after it.

## Cause

A start goes by timestamps, which follow the median of the clocks. While most clocks are behind, a message's timestamp is earlier than its true time.

## Fix

Done for clocks that were over 30 days behind. Their correction is a leap within an era, and `EraStart` now counts from it. So a start from before it lands early, and skips nothing.

**No fix is possible for the rest:** a smaller error, or the first two minutes of a large one. Nodes have no time but their clocks, and each such run has a twin that looks the same to all of them.
Clocks that are an hour behind and are put right look like right ones that then go an hour ahead; and, if that happens while they are off, like an hour's outage. An earlier placing would mend the one, and make a group handle an hour's messages twice in the others.

Only a start at a time is affected, and only when most clocks are wrong. What is sent once a seek is answered is never skipped. After such a spell, seek to a time before it.

## Cost

In a cluster that has left era 0, a start from before a leap or an outage of over 30 days lands early.

## Test

`ClocksGoBackTest.aTrueTimeAtWhichTheyWereDaysBehindSkipsNothingLater`, whose case of one day is marked.
