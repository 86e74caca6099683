# archive-dies-on-a-hidden-dead-letter-topic

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Under the manual's three rules, a copier of `payments` died at every start once a group had the dead-letter topic `ledger-dead`. A restore under those rules failed after the whole import.

## Cause

The copier looked the topic's name up in a view that is filtered by its rights.

## Fix

It keeps the name that it last knew, or none. A restore that cannot set a group's dead letters says so, and restores the group without them: a failing message then waits.

## Cost

None.

## Test

`ObservationTest.aDeadLetterTopicThatIsHiddenHasNoName`. [Its script](../../testing/repro/reports/archive-dies-on-a-hidden-dead-letter-topic.sh) showed it on real processes.
