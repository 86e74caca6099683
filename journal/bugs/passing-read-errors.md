# passing-read-errors

- Status: fixed
- Class: Stops
- Found by: a tester's reading

## How it showed

Reads of the open segment or a small file failed for a moment on two replicas, and the log never opened again. If that happened to all three at a restart, each cut off its log.

## Cause

The first read error marked a replica as having lost data, even if reading its folder again found everything. An error during recovery cut the log there at once.

## Fix

- A running replica that meets damage reads its folder again, and has lost data only if it finds less than it wrote (`Recovery.compareWith`).
- While recovery meets read errors, the replica leaves its files as they are, and tries again every second. It gives up what it cannot read only once two other voters have said that they are intact (`Rereads`).

## Cost

A replica with a bad sector takes a round trip longer to begin its repair, and does not begin while another is down; it could not have joined then anyway. Until then it testifies to nobody.

## Test

`ReadErrorTest`.
