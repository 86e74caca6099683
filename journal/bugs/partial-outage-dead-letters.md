# partial-outage-dead-letters

- Status: open
- Class: Wrong answers
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

An outage of a handler's database dead-letters good messages, if the handler needs no database for some others.

It first showed with a handler that ignored one message in five, which is fixed.

## Cause

`CallOutcomes` counts an attempt once any other message has succeeded since the last one, however many new messages are failing.

## Fix

No attempt counts while a worker's new messages have lately failed more often than its calls have succeeded (`CallOutcomes`). **Still open:** an outage that spares half of the calls or more still looks like bad messages, as the guarantees say: nothing in a worker can tell the two apart. So does one that fails 19 messages in 20, if sub-keys have many messages: those behind a failing one are never called, and so never weighed. A tester who attacked the fix had 95 of 95 sound accounts parked. Left to try: weigh the messages that queue behind a failing one.

## Cost

After a run of bad messages, a worker needs up to 16 successes before attempts count again.

## Test

`DeadLetterTest.anOutageThatSparesSomeMessagesDeadLettersNothing`. `anOutageThatSparesMostMessagesDeadLettersNothing` is marked, and so is `OutageOfAccountsIT`.
