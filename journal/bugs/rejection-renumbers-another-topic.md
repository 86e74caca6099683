# rejection-renumbers-another-topic

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

**Wrong answer. Shown,** with librdkafka 2.0.2, which is trusted.

- **Outside:** when a batch fails for good, librdkafka raises the epoch of the whole producer. It renumbers what waits for a retry in *every* topic (`rdkafka_request.c`, where a failed Produce calls `rd_kafka_idemp_drain_epoch_bump`). The source of 2.17 has that call too, but only 2.0.2 was run.
- **Code:** a new connection answers a batch that may be stored with `REQUEST_TIMED_OUT` (`SequenceCheck.java:84`, `104`). It may reject another topic's batch before that retry comes.
  `EarlyAnswers.java:14` knows the danger, but `KafkaSession.java:186` holds a rejection back only for retries that a quota caused.
- **Effect:** a gateway dies with 100 payments stored and unanswered, and the producer's first record for a second topic is too large. All 100 are stored twice, though the client is told of each once. No delivery timed out, so this breaks `docs/kafka.md:63`.
  **Kafka 4.4.0 stored none twice** in four tries with a cut connection. If the second topic had been written before, Braid stored none twice in four tries either.
- **Control:** if that record fits, none is stored twice.

## Fix

A new epoch [is refused](kafka-delivery-timeout-repeats.md) while a stored batch is in doubt. So that the producer can usually go on, librdkafka is told to retry a rejected batch for a connection's first 2 s, in which it retries its other topics. Safety does not rest on that time.

## Cost

Such a rejection comes up to 2 s late.

## Test

`SequencesIT.librdkafkaMayRetryItsOtherTopicsBeforeARejection` and `aNewEpochIsRefusedWhileAStoredBatchIsUnanswered`; and [its script](../../testing/repro/specs/rejection-renumbers-another-topic).
