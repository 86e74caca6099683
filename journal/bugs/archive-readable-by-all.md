# archive-readable-by-all

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Class: Crash or hole.

- Steps: with the usual umask of 022, run `braid archive run payments` into a folder. As another user, search it for a payment.
- Expected: it is private, like a node's logs (0700) and credentials (0600) under the same umask.
- Got: folders are 0755 and objects 0644, with values in the clear. history.md says that whoever can read the store can read every message, but not that Braid makes the store readable by all.
- Cause: `FolderStore` sets no permissions, unlike the server's `Folders`.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/user/archive-readable-by-all).
