# gap-hides-another-gap

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A bookmark that has named one lane's expired messages is accepted by an archive that began after the expiry. It then passes the other lanes' expired messages, names none, and ends with 0.

One node, and no fault. In a topic of two lanes, 100 messages expire between two runs of `read --bookmark`. An archive is then started, as one would after such a loss. The next run, with `--count`, names 40 messages of the first lane, and stops short. The one after it has `--archive`, as when `BRAID_ARCHIVE` is set.
That run ends with 0, and no run names the second lane's 60. The span that it claims is true, since it begins after them.

That breaks N67 (it refuses a bookmark that could leave a gap), H2, and H1's "it names what expired before it got there". It showed on ea15b959 in 2 runs of 2. In the control the last run has no archive, names the 60, and ends with 1.
**It is new in ff6e2b21.** On fa7f3187 the archive refuses the bookmark, and all 100 are named.

## Cause

`ArchiveReader.passExpired` refuses a bookmark if `start.droppedMillis() > bookmark.droppedMillis()`. That took the bookmark's time for what had expired before its first read, in every lane.
The fix of [bookmark-forgets-its-gap](bookmark-forgets-its-gap.md) also raises it at each gap that is met later, in any one lane. So it no longer shows that the other lanes' gaps have been named. The archive's reader then raises `given` to what is archived, which passes them.

## Fix

A bookmark that has passed a gap at the cluster is refused by any archive that it has not used before, like one that has passed retired lanes.

## Cost

To go on from an archive after a gap takes a new bookmark.

## Test

`RetiredLaneTest.itClaimsOnlyWhatFollowsAGap`. [Its script](../../testing/repro/standbys/gap-hides-another-gap) passed in one run after the fix.
