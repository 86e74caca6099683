# false-health

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

"Healthy" is said of clusters that can store nothing, or cannot deliver what they stored.

Trigger 1: a founding stops short, because some of the `--format` nodes never came, or because three nodes have one host name.

## Cause

`Health.of` checks only the logs that exist, and the controller's is the only one. Trigger 2: `disk-reserve-bytes` is over 1 GiB, and the disks have filled up to it. Cause: `Health.checkNode` compares free space with a fixed 1 GiB, and a node does not report its reserve. `BraidDiskFilling` has the same constant. Trigger 3: a closed segment is damaged, and no peer can mend it. Cause: `OpenLog.report` says "1 damaged files to fetch", but `Health.checkReplicas` drops the detail of any leader or follower. At `BraidDiskDamaged` the operator is told to wait for "healthy", and then to replace the disk.

## Fix

None yet.

## Cost

None yet.

## Test

`FalseHealthIT`.
