# archive-over-a-slow-link

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

**Delay. Shown,** with a stand-in.

- **Outside:** the SDK's `apiCallAttemptTimeout` limits a whole request, however well its upload is going (`ClientOverrideConfiguration`).
- **Code:** it is fixed at 20 s (`S3Store.java:26`, `52`). A batch is meant to have 8 MiB, but one `gather` adds all that has arrived (`Copier.java:119`), which may be 256 MiB (`:33`). Four are put at once.
- **Effect:** with a backlog of 150 MB and a link of 20 Mbit/s, objects reach 102 MB. Each such put is cut off three times, and the copier starts again every 50 s, leaving objects that no manifest names.
  After 120 s, in which the link can carry the backlog twice, 6,162 of 20,000 messages are archived. So a topic that brings a third of the link's rate would never catch up; that was not run.
- **Control:** a backlog of 8 MB is archived over the same link, with no restart.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/specs/archive-over-a-slow-link).
