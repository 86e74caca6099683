# conflict-ends-a-copier

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

S3 may answer a conditional put with 409 when two overlap, and asks for a retry. One such answer from a stand-in ended a starting copier.

## Cause

`S3Store` knew only 412, and any failure is final while a copier starts.

## Fix

The SDK repeats a request that is answered with 409.

## Cost

None.

## Test

`StalledCopierIT`. [Its script](../../testing/repro/specs/conflict-ends-a-copier) showed it on real processes.
