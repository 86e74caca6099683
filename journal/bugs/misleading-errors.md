# misleading-errors

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A TLS mismatch says "timed out", and a full disk is logged as a slow sync.

## Cause

`Call.retry` began every last failure with "timed out", whatever it had been told. `FolderQueue.commit` timed the wait for space as part of the sync.

## Fix

A call that was refused until its deadline says "gave up", with the refusal, and the command no longer advises `cluster up`. Only a call that nobody answered has "timed out". A node writes its buffers, and waits for space, before it starts to time a sync.

## Cost

None.

## Test

`CredentialsIT.oneCommandMakesCredentialsThatAClusterHonours`, and `FullDiskLogIT`.
