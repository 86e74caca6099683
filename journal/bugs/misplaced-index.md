# misplaced-index

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

Another log's index sector is believed, and the segment is silently dropped from that replica.

## Cause

The first sector of one log's index file lands in another log's file of the same name, as by a misdirected write, and the node restarts before its scrubber has got that far.

`IndexFile.checksum` covers the segment's number and the place in the file, but not the log. So the table is believed. It names no lane of this log, and `Compactor.deleteEmpty` drops the segment from the checkpoint without looking at the checksum of the whole file. Nothing reports that, and peers take the absence for a trim.

## Fix

A segment's own table is no longer enough to drop it: `Inventory` also follows the links from the lanes' later runs, which say that it has a run there. `Audit` notices that the tables list too few bytes, and has the index fetched again. See [repair-during-merge](repair-during-merge.md).

## Cost

None of its own.

## Test

`MisplacedIndexTest`.
