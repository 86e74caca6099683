# run-of-bad-orders

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One merchant's bad orders stop other merchants.

## Cause

A slice reads no further than 128 failing sub-keys. With a longer run, nothing succeeded, so it looked like an outage, in which the whole slice moves and nothing is isolated.

## Fix

A worker says if most of a slice's failing sub-keys are of one key, and the leader gives that key a slice of its own. That key's sound orders still wait behind its 128 failing ones, and a run of bad orders that is spread over many keys still looks like an outage.

## Cost

`Request.Failed` has one more field. An outage may cut a lane's busiest keys into slices of their own, up to 64, until its load lets them rejoin.

## Test

`ClientLimitsTest.oneMerchantsRunOfBadOrdersStopsNoOtherMerchant`.
