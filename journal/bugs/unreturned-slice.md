# unreturned-slice

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One worker that keeps a slice stops every sought or re-created group in the cluster.

Trigger: it reports one failure, so that its slice is cut, and then handles the message. The leader rejoins the pieces and revokes them. The worker goes on sending statuses, and ignores those revocations.

## Cause

`Recalls` keeps a rejoined flow until it is vacant, and `Flow.watchWorker` extends its hold at every status. `Recalls.areDone` is one answer for all of a log's groups, and `Adoptions.endedLeases` ends no departure until every log has given it. So `Directory.mayStart` stays false, even for a topic that has no lane in that log.

## Fix

None yet.

## Cost

None yet.

## Test

`UnreturnedSliceTest`, `SeekBesideAnotherGroupTest`.
