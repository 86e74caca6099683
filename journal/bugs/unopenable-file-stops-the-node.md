# unopenable-file-stops-the-node

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Crash or hole;** G1.14, O1.
- **Trigger:** one closed segment cannot be opened as the node starts. The script takes its permissions away.
- **Effect:** every start ends with status 70 (`AccessDeniedException`), with both peers intact. 3 starts of 3, in 2 runs of 2.
- **Control:** the file is missing instead. It is fetched, and the cluster is healthy.
- **Cause:** `FolderReader.size` (`FolderReader.java:58`) throws on any error but a missing file, from `Recovery.java:94`.
- **Fix:** count such a part as broken.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/storage/unopenable-file-stops-the-node.py).
