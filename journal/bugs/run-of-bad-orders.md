# run-of-bad-orders

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One merchant's bad orders stop other merchants.

## Cause

A slice reads no further than 128 failing sub-keys, so nothing succeeds or is counted. With other lanes to succeed in, it recovers: the first two cases are controls.

## Fix

None yet.

## Cost

None yet.

## Test

`ClientLimitsTest.oneMerchantsRunOfBadOrdersStopsNoOtherMerchant`.
