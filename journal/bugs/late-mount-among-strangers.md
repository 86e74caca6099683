# late-mount-among-strangers

- Status: fixed
- Class: Stops
- Found by: the check of the promises (`mounts`)

## How it showed

Node 1 missed an election of the controller. Nodes 2 and 3 then started once beside it without their volumes, and again with them. All three disks were intact and running, but every log stayed down.

## Cause

Node 1 had promised the empty disks' incarnations. So the real disks were no longer admitted there, and had a term that it lacked: they were [strangers](node-newer-than-the-backup.md), and were never told that they were fenced. Since that bug's last fix a stranger's directory was taken only if its controller answered, and that needed node 1.

## Fix

A disk that a node's own directory admits is no stranger to it, whatever it has promised since. It is fenced, and told so, and asks to be admitted anew.

## Cost

A machine that a restore missed stays known until the controller has committed its replacement's admission, and not just until that is promised.

## Test

`UnmountedDisksTest.alsoIfTheThirdNodeHasMissedAnElectionOfTheController`; on real processes, `testing/check/run mounts`.
