# expire-cuts-a-parked-sub-key

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A sub-key was parked and later released, and `archive expire` ran. A restore of a manifest from before the release gave the sub-key's second message without its first.

## Cause

`RestorePlan` searched only the manifests that were left, and its refusal left parked sub-keys aside.

## Fix

An expiry records the manifest that it spared. An earlier one is refused if one of its sub-keys was parked already as the group passed what has expired.

## Cost

One more empty object for each expiry, which older releases ignore. A sub-key that was parked just after the expired messages may be refused too.

## Test

`ArchiveModelTest.aManifestIsRefusedOnceAParkedSubKeysMessagesHaveExpired`. [Its script](../../testing/repro/copies/expire-cuts-a-parked-sub-key) showed it on real processes.
