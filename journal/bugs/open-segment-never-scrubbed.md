# open-segment-never-scrubbed

- Status: fixed
- Class: Stops
- Found by: a tester's reading

## How it showed

Two replicas of a quiet log were damaged hours apart, in the open segment or the checkpoint. Nobody noticed until the next restart, when both had lost data, and the log never opened again.

## Cause

Only closed segments are scrubbed, and a log such as the controller's may take years to close one.

## Fix

A leader closes a segment that has been open for an hour, with an entry that has no body. Each replica then writes a new checkpoint, and scrubs and repairs the segment like any other, without leaving its log. Scrubbing the open segment was weighed: damage there takes a replica out, so two finds at once would have caused the very stop.

The files of the term and the epochs, a few bytes each, are still read only at a restart. A log that is out of disk space closes no segment by age.

## Cost

Each replica of an idle log writes an entry and a checkpoint every hour.

## Test

`OldSegmentTest`.
