# old-copies-claim-too-much

- Status: open
- Class: Wrong answers
- Found by: the model that fixed [copy-claims-what-it-never-had](copy-claims-what-it-never-had.md), of which this is the rest

## How it showed

After 100 messages had expired at East, their topic was switched to a site in format 4. A read there gave none, and said `all from the topic's beginning`. Where the format had been raised first, it claimed only the span since the switch.

By the code, a restore in format 4 does the same. So does `--offline`, on an archive that an older copier began at the new site.

## Cause

The fix dates a copy's lanes when it is promoted or restored, and format 4 has no place for that time. A promoted topic keeps no other trace of having been a standby.

## Fix

None was built, since what would be needed was never stored. A read could claim nothing from before the creation of any topic of format 4. That would send the readers of every upgraded topic to look for messages that most never had, and still miss what a forced promotion lost.

Raise the format before you switch to a site, or restore there. For an older copy, read the old site's archive too.

## Cost

None.

## Test

[Its script](../../testing/repro/standbys/old-copies-claim-too-much), which `OpenBugsIT` expects to fail.
