# scrubber-reads-the-cache

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Another block of one segment went bad on each node's device in turn. None noticed. After a reboot no copy could be mended, though each message was intact on two disks.

## Cause

The scrubber read through the page cache, and its own passes kept the pages there. A repair took only a whole, sound file.

## Fix

`DeviceReader` reads with `O_DIRECT`; where a file system refuses that, it drops the file from the cache first. Dropping it always would throw away a sound copy, and pages that readers need.

Once every peer's file has failed its checksum, `ChunkVote` pieces one together, with each byte that two copies share. It is kept only if it has the checkpoint's checksum. The peers are asked for chunks as before, so there is no new format.

## Cost

Scrubbing now always reads the device, at up to `scrub-bytes-per-second` for each replica. The effect on latency has not been measured. Piecing together needs all three replicas to have compacted the segment alike, and some copy of each 256 KiB to be readable.

## Test

`ScrubTest.threeCopiesThatAreDamagedInOtherPlacesAreMended`, `FileDiskTest.anUncachedReadLeavesNothingInThePageCache`, and the script of this name in `testing/repro`, which needs a loop device.
