# expiry-reports-a-false-loss

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After `archive expire`, `read --bookmark --archive` says that messages expired unread, and ends with 1, though it has given every one.

One node, and no fault. It showed with two bookmarks:

- One has a `--to` that has passed, and has given all 100 messages of its span. It says `missing: manifests 2 to 511`, which hold only later messages.
- One has kept up at the cluster, and is then given the archive, as when `BRAID_ARCHIVE` is set. It says `missing: manifests 0 to 511`, all of whose messages it has given. This happens with any archive that has ever been expired, unless the bookmark is refused.

Both say `all but those missing`.

That breaks H1 and N3, as [bookmark-reports-a-loss-past-its-span](bookmark-reports-a-loss-past-its-span.md) did. It showed on fa7f3187 in 2 runs of 2. In the control the expiry deletes nothing, and both end with 0. It also shows on a5a6928b.

## Cause

`ArchiveReader.passExpired` reports every expired manifest beyond the bookmark's, and compares only `--from`. It looks neither at `--to`, nor at the offsets that the bookmark has given. `Bookmark.hasPassedItsSpan` is false for any bookmark with an archive.

## Fix

Nothing is missing if reads at the cluster have passed the bookmark's span, or all that the oldest remaining manifest had archived (`Bookmark.hasGiven`). That manifest may have forgotten a retired lane, so every lane that the bookmark has not finished must still be listed.

Where neither holds, nothing that is left shows what the expired manifests had. They are still reported, though they may have held nothing that was wanted.

## Cost

One more manifest is read when a bookmark meets an expiry.

## Test

`RetiredLaneTest.itHasGivenWhatAnArchiveHadOnlyIfItIsBehindInNoLane`. [Its script](../../testing/repro/standbys/expiry-reports-a-false-loss) passed in one run after the fix.
