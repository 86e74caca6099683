# bookmark-of-another-archive

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

An archive was replaced by one in another place, and a job went on with its bookmark. It skipped 800 of 2,100 messages, and said that it had all.

## Cause

A bookmark named its cluster and topic, so one archive's manifest number was used in another.

## Fix

It names its archive too, and is refused by any other.

## Cost

Bookmarks are written in format 5, which a5a6928b cannot read. An older one is tied to the first archive that it is then used with.

## Test

`HistoryGapsIT.aReadIsRefusedByAnArchiveThatCannotGoOnFromItsPlace`. [Its script](../../testing/repro/copies/bookmark-of-another-archive) showed it on real processes.
