# read-takes-a-fenced-namesake

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

With one node cut off from its peers across a switch and the way back, `braid read` gives 100 of 300 saved messages, says that it read all, and ends with 0.

It breaks H1, N3 and N74. The fenced topic is kept, as the runbook allows, and the read is given all three nodes as seeds. It says `Read 100 messages: all from the topic's beginning until this read began.`
It showed in 2 of 2 runs on 85eb9420, in 11 of 40 reads, and also on a5a6928b. In the control the cut is mended first, and 0 of 20 are short.

## Cause

`LiveLanes` finds the topic by name in `admin.cachedCluster()`, which is any one node's copy, and asks the controller only if that lacks the name. The stale copy gives the name to what is now the fenced topic, whose lanes still answer.
By reading, a stale copy also hides a live lane whose parent has been retired, if a merge then covers its positions. A read with a bookmark would call that lane expired, and pass it.

## Fix

A read, a trace, and a copier that begins, find the topic in the controller's directory.

## Cost

They need the controller. `read --offline` does not.

## Test

`LiveLanesTest`. [Its script](../../testing/repro/copies/read-takes-a-fenced-namesake) shows it on real processes.
