# conflict-ends-a-copier

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

**Crash or hole. Shown,** with a stand-in.

- **Outside:** S3 may answer a conditional put with 409 `ConditionalRequestConflict` when operations on one key overlap, and asks for a retry (S3's API reference, `If-None-Match`). SDK 2.59.7 makes none.
- **Code:** `S3Store.java:70` knows only 412. Every copier puts `identity` as it starts (`Archive.java:53`, `56`), when any failure is final (`Retries.java:33`).
- **Effect:** one 409 ends a starting copier with status 1. A supervisor mends that.
- **Control:** after one 503 it runs.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/specs/conflict-ends-a-copier).
