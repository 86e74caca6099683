# kafka-batch-never-splits

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop. Shown,** with 3.9.1.

- **Outside:** before 4.2.0, the Java client answers `MESSAGE_TOO_LARGE` by cutting its batch at `batch.size`. A smaller batch comes out whole, and is sent again with no limit on retries (`RecordAccumulator.splitAndReenqueue`; KAFKA-8350). 3.9.2, 4.0.2 and 4.1.2 lack the fix too, so that is 14 of the 21 trusted versions.
- **Code:** `Rejection.java:18` relies on the split. That error is also given for counts: over 128 headers (`BatchDecoder.java:87`), or too many records (`:118`).
- **Effect:** one record of 1.5 KB has 129 headers. All 109 sound records in its batch and the next 10 s, of other merchants, fail after 120 s. Meanwhile the client sends that batch 14,000 to 19,000 times.
- **Controls:** with 128 headers, or with client 4.4.0, all 109 are saved within 0.3 s.

## Fix

No answer makes such a client send the sound records without the other. So a record with too many headers is now stored, with the last of them packed into one.

The limits on size remain, and a batch meets them whole only if `batch.size` is above them. When a batch comes back unsplit, it gets `RECORD_LIST_TOO_LARGE`, which no client retries. It fails at once, and those behind it go on.

## Cost

A worker must unpack `kafka.more-headers` to see those headers.

## Test

`SequencesIT.headersThatAMessageHasNoRoomForArePackedIntoOne` and `aBatchThatComesBackUnsplitIsRejectedForGood`; and [its script](../../testing/repro/specs/kafka-batch-never-splits).
