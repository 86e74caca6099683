# false-health

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

"Healthy" is said of clusters that can store nothing, or cannot deliver what they stored.

Trigger 1: a founding stops short, because some of the `--format` nodes never came, or because three nodes have one host name.

## Cause

`Health` checked only the logs that existed, and until a founding ends that is only the controller's. It compared free space with a fixed 1 GiB, whatever the reserve was. And it dropped the detail of a leader or a follower, which is where damage is reported.

## Fix

A cluster with no log for messages is unavailable. A node reports its reserve, and health and `BraidDiskFilling` measure free space from that. Whatever a leader or follower says that it lacks, such as damaged files, is a problem. Damage that no read and no pass of the scrubber has met yet is still unknown to health.

## Cost

`NodeReport` has a new field, and there is a new metric, `braid_disk_reserved_bytes`. With the default reserve the threshold is the same 1 GiB.

## Test

`FalseHealthIT`.
