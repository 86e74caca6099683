# stats-of-another-producer

- Status: fixed
- Class: Stops
- Found by: a tester of the clients

## How it showed

An application sent under its producer's monitor, and there read the `stats()` of a second producer. Their thread deadlocked after 15 and 49 sends, in 2 runs of 2.

## Cause

`stats()` waited for the loop to count connections. [The first fix](stats-in-the-monitor.md) spared only a caller that held that producer's own monitor, but the loop needs other locks too.

## Fix

It never waits. The loop keeps each count in a volatile field, the connections among them.

## Cost

The counts may miss what the loop has yet to do, so `stats()` is no longer a way to wait for it.

## Test

`ProducerMonitorTest`, and the tester's script in `StatsOfAnotherProducerIT`.
