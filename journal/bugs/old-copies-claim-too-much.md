# old-copies-claim-too-much

- Status: fixed
- Class: Wrong answers
- Found by: the model that fixed [copy-claims-what-it-never-had](copy-claims-what-it-never-had.md), of which this is the rest

## How it showed

After 100 messages had expired at East, their topic was switched to a site in format 4. A read there gave none, and said `all from the topic's beginning`. Where the format had been raised first, it claimed only the span since the switch.

By the code, a restore in format 4 does the same. So does `--offline`, on an archive that an older copier began at the new site.

## Cause

The fix dates a copy's lanes when it is promoted or restored, and format 4 has no place for that time. A promoted topic keeps no other trace of having been a standby.

## Fix

Any topic of format 4 may have been a copy, so a read claims nothing from before that format ended (`Copies`). This page once argued that such an answer would send readers after messages that most topics never had. But "may have expired" is true, and "all" was not.

| what is read | it claims the span since |
| --- | --- |
| a cluster in format 4 | nothing |
| one that was raised from 4 to 6 | the raise, at which each log dates all its lanes, even empty ones |
| one that fb4bf858 raised to 5 | each lane's first stamped message, while it retains an older one; or its last message, if none is stamped |
| an archive that this release began | the same, as of its beginning |
| an older archive | its first manifest with a stamp, if the span may have a message with none (`UndatedCopies`) |

Refusing to mirror or restore in format 4 was also proposed. It would stop a standby in the middle of an upgrade, and would mend no copy that exists. With these answers it gains nothing.

## Cost

A read of an upgraded topic prints the same messages and ends with 0, but says that earlier ones may have expired. A read of an older archive first makes a binary search of its manifests.

In the third and fifth rows only messages showed the format, which [was not enough](raised-copy-claims-too-much.md).

## Test

`CopiesTest`, `EndOfFormat4Test`, `OldHistoryIT.noReadClaimsASpanOfFormat4`, and [its script](../../testing/repro/standbys/old-copies-claim-too-much).
