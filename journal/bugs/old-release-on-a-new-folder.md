# old-release-on-a-new-folder

- Status: fixed
- Class: Stops
- Found by: a tester of the replicas

## How it showed

A cluster of c79de7e was upgraded. Later the old release was started by mistake on two folders of three, and ended within a second. With the new release back, every log said that two replicas had lost data, and none of 2,000 messages could be read. No vouch helped.

## Cause

The old release deletes each file in a replica's folder that it does not know, so also [`epochs`](readmitted-disk.md), before it meets an entry that it cannot decode. The replica then has epoch 0, and its peers' records supersede it.

## Fix

The old release cannot be changed, so the folder must make it stop sooner. It does, before it opens any replica, if `node/directory` begins with another ID than its own. The ID is now written negated, and read in both forms. A folder with a plain one is saved anew before any replica opens.

A higher format number would not do: c79de7e takes that for damage, and overwrites the file. Since format 3, [a fixed preamble](../stored-formats.md) holds the wrong ID.

## Cost

- **Format.** As above. The old release's message misleads: `the data folder belongs to node -1, not to node 1`. [The changes](../../CHANGELOG.md) explain it.
- One more sync, at the first start after the upgrade.
- It does not protect a folder whose `node/directory` is damaged too, or one that only a build from between c79de7e and this fix has opened.

## Test

`OldReleaseTest`. On real processes, `old-release-on-a-new-folder.sh` in `testing/system-tests/src/test/scripts`. It needs a built checkout of the old release, so it is run by hand.
