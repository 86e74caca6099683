# number-reused-across-logs

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model), as part of [broken-numbering-goes-unnoticed](broken-numbering-goes-unnoticed.md)

## How it showed

A named producer that wrongly uses a number again, for a key in another log, may have that message stored instead of refused.

The receipt is true, and the two messages have different IDs. Nothing is lost or repeated, but the caller is not told of its mistake.

## Cause

A log knows only the numbers that have reached it, and the floor that came with the last.

## Why it is open

No fix can keep promise 6. Take a log that is offered number 95, and cannot hear from a second log. Either the second has stored another 95, or it has not, and the first sees the same in both cases.
To refuse in one it must wait in both. So one log's failover would hold up every named write of the topic. The same holds for any single place that would record each number.

Asking every log only when a producer starts would miss copies that run together, and would still stop a restarted producer for a log that it does not use. Neither was built.

## Test

`ProvedDuplicatesTest.aNumberThatIsReusedInAnotherLogIsAConflict`.
