# slow-read-passes-archived-messages

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Reading the archive took longer than the topic's retention. The read named 22 of 16,062 messages as expired, though the archive had them, and its bookmark passed them.

## Cause

The read took the archive up to the manifest that was newest at its start, and then passed any gap in the cluster.

## Fix

At a gap it reads the archive's newer manifests. If those do not fill it, it fails and passes nothing.

## Cost

None.

## Test

`HistoryGapsIT.aSlowReadGetsWhatExpiresMeanwhileFromTheArchive`. [Its script](../../testing/repro/copies/slow-read-passes-archived-messages) showed it on real processes.
