# archive-over-a-slow-link

- Status: fixed
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

**Delay. Shown,** with a stand-in.

- **Outside:** the SDK's `apiCallAttemptTimeout` limits a whole request, however well its upload is going (`ClientOverrideConfiguration`).
- **Code:** it is fixed at 20 s (`S3Store.java:26`, `52`). A batch is meant to have 8 MiB, but one `gather` adds all that has arrived (`Copier.java:119`), which may be 256 MiB (`:33`). Four are put at once.
- **Effect:** with a backlog of 150 MB and a link of 20 Mbit/s, objects reach 102 MB. Each such put is cut off three times, and the copier starts again every 50 s, leaving objects that no manifest names.
  After 120 s, in which the link can carry the backlog twice, 6,162 of 20,000 messages are archived. So a topic that brings a third of the link's rate would never catch up; that was not run.
- **Control:** a backlog of 8 MB is archived over the same link, with no restart.

## Fix

An archive's batch ends at 8 MiB, and slices take turns in it. A call to a bucket fails once it has moved less than 256 KiB in 45 s, however long it has taken (`Progress`). An attempt is repeated after 20 s of silence.

## Cost

A backlog makes more objects. Each call to a bucket has a virtual thread.

## Test

`ArchiveFaultsIT.aBacklogIsArchivedInSmallObjects`, `S3StoreTest`, and [its script](../../testing/repro/specs/archive-over-a-slow-link).
