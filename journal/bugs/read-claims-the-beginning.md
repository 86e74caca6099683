# read-claims-the-beginning

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A key's lane had wholly expired while its log was busy. `read` gave none of its 100 messages, and said "all from the topic's beginning".

## Cause

A time after the read's start was printed as no limit, which for `from` means the beginning.

## Fix

Such a read says that it covered no span.

## Cost

None.

## Test

`HistoryGapsIT.aReadClaimsNoTimeThatTheLogsHaveYetToReach`. [Its script](../../testing/repro/copies/read-claims-the-beginning) showed it on real processes.
