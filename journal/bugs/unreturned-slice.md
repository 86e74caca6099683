# unreturned-slice

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One worker that keeps a slice stops every sought or re-created group in the cluster.

Trigger: it reports one failure, so that its slice is cut, and then handles the message. The leader rejoins the pieces and revokes them. The worker goes on sending statuses, and ignores those revocations.

## Cause

A log gave one answer for all its groups: whether every slice that it had dropped or rejoined was back. No group could start after a seek until every log said so. And a worker that went on reporting held even a rejoined slice for ever.

## Fix

A log names each departed group whose slices are back (`Recalls.ended`), so a group waits only for its own predecessor. A rejoined or finished slice has nothing left in a call, so its lease now runs out whatever its worker says.

## Cost

`PeerMessage.Adopted` has a list where it had a flag.

## Test

`UnreturnedSliceTest`, `SeekBesideAnotherGroupTest`.
