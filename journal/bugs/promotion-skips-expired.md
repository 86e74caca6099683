# promotion-skips-expired

- Status: fixed
- Class: Wrong answers
- Found by: a model, in a review of what the manual admitted

## How it showed

The source keeps a message past its retention, for a stopped copier. The standby drops it, and a group is then created. After a forced promotion that group goes without it, and nothing says so.

## Cause

The standby dropped messages that had expired and that no group was then owed. A forced promotion cannot ask the source.

## Fix

A standby drops only what its source has dropped. `Retained` finds that place in each of its lanes, and takes the furthest of three proofs:

| proof | why the others are not enough |
| --- | --- |
| The source's retention has passed one of [the copiers' samples](../mirror.md) | It needs no clock |
| A message was copied before the oldest one that the source retains was saved | Samples are lost in a restart, so a copier that was restarted daily would never let a week's retention trim |
| A search of both sites, once the copying has stood still | A backlog is copied late. A standby at its quota and its source would then wait for each other |

## Cost

No format changes. Whatever holds the source's retention, such as a stopped archive, now takes the standby's disk too. A standby's lane keeps all that follows the oldest message that the source retains in its range.
A copier makes up to four calls for a lane after each trim. In format 4 the second proof trusts that the standby's clock is not behind the source's. In format 5 it measures that.
Only new copiers do this, and nothing brings back what a standby has dropped already. A planned switch [still checks for that](standby-skips-expired.md).

## Test

`MirrorGapsIT.aPromotionKeepsWhatANewGroupIsOwed`, and `TrackerIT.aNewTrackerReleasesJustWhatTheSourceHasDropped`.
