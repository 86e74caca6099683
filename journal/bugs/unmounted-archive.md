# unmounted-archive

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

**Loss. Shown.**

- **Outside:** Linux refuses an unmount only while something is open in the volume (`umount(2)`, `EBUSY`). Afterwards the same path names the folder beneath.
- **Code:** a copier keeps nothing open. Each write makes every missing folder again, the store's root included (`FolderStore.java:30`, `46-52`). The keeper numbers its next manifest from memory (`Keeper.java:50-62`), and the identity is read only as an attempt opens (`Opening.java:39`).
- **Effect:** the volume is unmounted for several seconds while 1,000 of 3,000 messages are sent. The copier writes those beneath the mount point and commits them, and retention then drops them.
  It logs nothing, and `archive status` says that the archive has the topic from its beginning and is 0.0 s behind. But `archive restore` fails on a missing manifest, and `read --offline` fails within the first 1,000 messages.
  That breaks `docs/history.md:49` and `51`. The objects survive only for as long as the disk beneath does, and if someone thinks to look there. The copier must be able to write to the mount point.
- **Control:** with the volume read-only for that time, all 3,000 are archived and restored.

It is `late-mount` again, for copiers.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/specs/unmounted-archive).
