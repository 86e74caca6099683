# readmitted-disk

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A replaced disk is admitted again and testifies as intact. 31 of 240 were never delivered.

## Cause

A replaced node is left running. Later one disk is wiped while the replacement is cut off, though intact. The controller admits the old disk again after 2 s of silence. Nothing recorded that another disk had taken part in between, so it testified as an intact one, and the log reopened without what only the wiped disk and the replacement held.

## Fix

Each time that a replica joins its log it takes a new **epoch** (`Epochs`), which its own disk saves first, and its witnesses before they testify again. A disk whose epoch is behind a witness's record has been superseded. It counts as having lost data, so the log waits for the disk in between. A volume that was merely not mounted is superseded only if the empty one took part, so two of those still stop nothing.

It covers any older copy from before the replica's last start, and [cloned-disk](cloned-disk.md) too. The simulator has both faults, and finds both losses without the fix (`PastBugsTest`).

## Cost

- A replica's start takes a second round of its inquiry, and a small file is replaced on it and on each witness. So a witness whose disk hangs no longer testifies, even in an idle log.
- Protocol: messages between replicas carry the epoch, and testimonies the record. Nodes of the old version cannot run beside the new.
- Format: a new file, `epochs`, in each replica's folder. Old folders open without it.
- A disk that is restored from a copy older than its last start now counts as lost, so nobody can vouch for it, and two of them stop their log. Before, such a log reopened, and could lose messages.

## Test

`ReadmittedDiskTest`, `EpochsTest`, `testing/models/rejoin.pml`; on real processes, `ReadmittedDiskIT` and `testing/check/run readmit`.
