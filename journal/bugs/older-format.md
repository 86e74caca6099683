# older-format

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

An earlier version's folder is taken for damaged, and not refused by name.

## Cause

`SmallFile.decode` gave the same answer for another format as for a wrong checksum.

## Fix

A directory, checkpoint or term file whose checksum is sound and which cannot be decoded stops the node at its start, with status 2 and a line that names the file and both formats (`SmallFile.read`). The directory is read first, so nothing has been changed by then.

## Cost

None.

## Test

`OtherFormatTest`.
