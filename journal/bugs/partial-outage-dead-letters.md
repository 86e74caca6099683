# partial-outage-dead-letters

- Status: open
- Class: Wrong answers
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

An outage of a handler's database dead-letters good messages, if the handler needs no database for some others.

The handler ignored one message in five, and so kept succeeding for 30 s while the other four failed.

## Cause

`CallOutcomes` counts an attempt once any other message has succeeded since the last one, however many new messages are failing.

## Fix

None yet. The refused work counts no attempt while failures of new messages outnumber successes (`CallOutcomes.excessFailures`).

## Cost

None yet.

## Test

`DeadLetterTest.anOutageThatSparesSomeMessagesDeadLettersNothing`.
