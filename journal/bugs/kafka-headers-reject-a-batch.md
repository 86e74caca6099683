# kafka-headers-reject-a-batch

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** N61.
- **Trigger:** librdkafka sends a batch of its default 10,000 records, under 1 MB, with 12 short headers on each.
- **Effect:** all 10,000 fail with `MSG_SIZE_TOO_LARGE`, within every stated limit. 2 of 2.
- **Control:** 10 headers.
- **Cause:** `BatchDecoder.java:90` charges 128 bytes for each header against `MAX_COST_BYTES`.
- **Fix:** keep headers encoded, or at least state the limit.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/kafka-headers-reject-a-batch).
