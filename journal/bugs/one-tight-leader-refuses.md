# one-tight-leader-refuses

- Status: fixed
- Class: Stops
- Found by: a tester who attacked the fix of [one-topic-fills-the-disks](one-topic-fills-the-disks.md), which brought it

## How it showed

A leader with 400 MiB to spare refused a topic at 106 MiB, and kept the lead, though both followers had 3.9 GiB.

## Cause

A topic's quota went by the leader's own room, and a leader hands over only once it is full.

## Fix

The quota goes by the two roomiest disks (`Leadership.quorumBytes`).

## Cost

None.

## Test

`RepairsFillTheDiskIT`, and `TightLeaderIT`.
