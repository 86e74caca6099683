# timestamps-stay-ahead

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

After most clocks were far ahead, seeks by time miss for ever.

## Cause

A log's time [never goes back](../log-time.md). One that is ahead ran at half speed until the clocks had caught up, which from 2099 takes 140 years.

## Fix

A log's time still never goes back, since order and deduplication rest on that. It has a new high part, the `Era`. Once the clocks have been over 30 days behind a log for two minutes, its time goes forward to the next era,
at the time of day that the clocks show. Nodes pass the era on with their clocks, and every log follows. Timestamps show only the time of day.

The controller gives a start at a time one era for all logs, so there is no gap (`StartTimes`). It is the latest only if every log has been in that since before the start, by elapsed time. Otherwise it is era 0, which may be too early and is never too late.

**What no fix can do.** Clocks that were ahead and are now right look, to every node, exactly like clocks that were right and are now behind. So:

- A start from before the correction lands no later than the first message that was stamped ahead, as before. So does one in the first tenth of the time since the correction, or as much again as the cluster has been switched off.
- While most clocks are over 30 days behind, a start at a time that they have shown since is taken to mean that moment. It skips what came before, even if the operator meant the true date.

A log that is less than 30 days ahead runs at half speed, as before. The bound is high so that nobody names such a time by chance.

## Cost

- Clocks that are over 30 days behind for over two minutes now give their wrong time to messages. Before, such a log ran at half speed. A start from before they went wrong still skips nothing.
- In a cluster that has left era 0, a start at a time is refused as unavailable until the controller has heard from every log.
- A checkpoint has one more number, which earlier versions cannot read. Nodes' messages have three more.

## Test

`WrongClocksTest.timestampsRecoverOnceClocksThatWereYearsAheadAreRight`, `ClocksGoBackTest`.
