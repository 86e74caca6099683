# second-delete

- Status: fixed
- Class: Wrong answers
- Found by: a tester's lead, and later reproduced

## How it showed

A delete failed as unavailable, since a log was cut off. Run again, it said that there was no such topic, while that log went on acknowledging sends to it, and later dropped them.

## Cause

Only a delete that had found its topic [waited for the logs](send-after-delete.md). The first attempt had already taken the name away.

## Fix

Every answer to a delete waits until all logs have the present catalog.

## Cost

While a log has no leader, deleting a topic that never existed also fails as unavailable.

## Test

`DeletedTopicTest.noSendIsAcknowledgedAfterASecondDeleteHasFoundNoTopic`.
