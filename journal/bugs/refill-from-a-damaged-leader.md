# refill-from-a-damaged-leader

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A follower fetches a bad segment for hours, though the third replica has a good one.

## Cause

A follower returns too late to be sent entries, and one sector of one closed segment that it lacks has gone bad on the leader. The other follower has a good copy.

`Outgoing.onGap` always refills from the leader. `FileServer.sendChunk` answers a read error with an empty chunk and reports no damage, and a `Download` whose checksum is wrong tells nobody. So the follower fetches that file again and again, until the leader's scrubber happens to reach it. Meanwhile the log has two replicas, and that segment one copy.

The scrubber here takes 20 minutes over the log, as it does by default over 5 GB. For 100 GB that is 7 hours.

## Fix

A download that gets too little, or the wrong checksum, tells its source (`BadFile`), which then repairs that file from a peer. A refill meanwhile asks the other voters for the same file.

## Cost

Protocol between nodes: one more message. If a file was compacted away during a refill and another voter is down, that attempt ends a second later than it did.

## Test

`RefillFromDamagedLeaderTest`, `DamagedSourceTest`.
