# number-reused-across-logs

- Status: not a bug
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model), as part of [broken-numbering-goes-unnoticed](broken-numbering-goes-unnoticed.md)

## How it showed

A named producer that wrongly uses a number again, for a key in another log, may have that message stored instead of refused.

The receipt is true, and the two messages have different IDs. Nothing is lost or repeated, but the caller is not told of its mistake.

## Cause

A log knows only the numbers that have reached it, and the floor that came with the last.

## Why it is a limit

Both answers are true, and [the guide](../../docs/named-producers.md#limits) states it. No fix is possible while a lane takes writes whenever its producer reaches a majority of its replicas (B14).

1. Take two logs with no node in common, and cut the cluster between them. Each side has a copy of the producer.
2. If only the first side is offered number 95, that is honest, so it must store it. The same holds for the second.
3. If both are, with different messages, each side sees exactly what it saw alone. So both store it.

A register of numbers, on any quorum, would be out of reach of one side. Without a cut, it would still make one log's failover hold up every named write of the topic (B17).

Asking every log only when a producer starts would miss copies that run together, and would still stop a restarted producer for a log that it does not use. Neither was built.

## A second opinion

Another model tried to break this argument. **Its verdict is that it holds:** no rule refuses every reuse and keeps B14.

| Attempt | Why it fails |
| --- | --- |
| Lease each name to one copy | A producer that restarts out of the lease's reach could not write to a healthy lane |
| Choose the log by the number | A sub-key's messages would then be in many logs, with no order |
| Remember the numbers in the client | The second use comes from another process |
| Compare the logs afterwards | Both answers have been given by then |

The argument is about a rule that always holds. Without a cut, a new process could ask every log, and go on without those that are slow to answer. That would catch many reuses, but none in a failover and none by copies that run together, so no caller could rely on it. It would cost each start a call to every log, and was not built.

## Test

`ProvedDuplicatesTest.aNumberThatIsReusedForAnotherKeyIsStoredOrRefusedAsItsAnswerSays` checks each answer against the lanes. `DisagreeingCopiesTest.aNameIsServedOnBothSidesOfAPartition` shows the first two steps.
