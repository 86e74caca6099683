# kafka-headers-reject-a-batch

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** N61.
- **Trigger:** librdkafka sends a batch of its default 10,000 records, under 1 MB, with 12 short headers on each.
- **Effect:** all 10,000 fail with `MSG_SIZE_TOO_LARGE`, within every stated limit. 2 of 2.
- **Control:** 10 headers.
- **Cause:** `BatchDecoder.java:90` charges 128 bytes for each header against `MAX_COST_BYTES`.

## Fix

Each record is packed as soon as it is decoded, so a header is charged 16 bytes. The manual states the whole limit.

## Cost

A hostile batch can make the gateway decode eight times as many headers.

## Test

`SequencesIT.aDefaultBatchOfLibrdkafkaMayHaveManyHeaders`, and [its script](../../testing/repro/gateways/kafka-headers-reject-a-batch).
