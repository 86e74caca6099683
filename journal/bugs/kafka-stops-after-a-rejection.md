# kafka-stops-after-a-rejection

- Status: open
- Class: Stops
- Found by: `ClientTrustIT`, on a crowded machine

## How it showed

An idempotent Kafka producer may stop after one of its records is rejected.

In one run, at a load of 100, a producer's later records were not stored within the test's wait.

## Cause

Not confirmed. Since the fix of [kafka-delivery-timeout-repeats](kafka-delivery-timeout-repeats.md), a producer that reconnects just after a rejection begins an epoch while its batches seem to be in doubt, and is stopped.

## Fix

None has been tried. The old bug stored payments twice, so its fix stays.

## Test

`ClientTrustIT.aBatchIsRejectedWithFourBehindIt`, now and then.
