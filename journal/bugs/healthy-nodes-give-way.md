# healthy-nodes-give-way

- Status: fixed
- Class: Delays
- Found by: a tester who attacked the fix of [large-packets-dropped](large-packets-dropped.md), which caused it

## How it showed

Six nodes in three zones. For 15 s, the way out of one zone dropped packets of over 1,000 bytes. All five logs that sound nodes led, the controller's too, were handed to that zone, lost by election, and handed over again.

There were 59 changes of leader, and 165 of 6,601 writes waited over 1 s. Before that fix there were 10, none in those logs, and 33 such writes. The longest wait was 2.5 s, and 3.5 s in another run, against 1.4 s.

## Cause

`NetworkProbe.missesLargePackets` blames its own node once large echoes from two of its three probed peers are missing, even while the third's arrive. Those two are often of one zone. The faulty nodes do receive large echoes, so they alone stay willing to lead, and `LeadershipTransfer` picks them.

An older fault adds to it: a node that cannot send large packets is handed its own logs back about every 5 s, and each time stalls them until an election.

## Fix

A node blames itself only if no peer that it probes has given a large echo in the last second. The older fault is [large-packets-not-sent](large-packets-not-sent.md). Only the simulator has run this.

## Cost

None.

## Test

`LargePacketsTest.noSoundNodeGivesItsLogToAZoneThatDropsThem`.
