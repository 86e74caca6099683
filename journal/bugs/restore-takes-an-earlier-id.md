# restore-takes-an-earlier-id

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Folders that had run under the ID A were restored, and ran under B. `cluster restore --id A` then ended with 0, and a worker from before the first restore was served again, in two runs of two.

## Cause

A folder knew only its last ID, and the founding's was let through.

## Fix

The command lists each ID that a folder leaves in `node/former-clusters`. It refuses those, and the founding's.

## Cost

One small file, which no node reads. A folder cannot know an ID that was taken after its backup, nor one other than the founding's that it left under an earlier release.

## Test

`RestoredClusterIT`; and [its script](../../testing/repro/operator/restore-takes-an-earlier-id).
