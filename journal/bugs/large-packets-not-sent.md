# large-packets-not-sent

- Status: fixed
- Class: Delays
- Found by: a tester, beside [healthy-nodes-give-way](healthy-nodes-give-way.md)

## How it showed

The way out of a node dropped large packets. It lost its logs by election, was handed them back about every 5 s, and each time stalled them until another election.

## Cause

Only the echo of a probe was large, so a node tested only the way in. As a follower it sends nothing large, so it kept up, and its log's leader gave way to the preferred replica.

## Fix

A node that has just lost a log, or has heard a complaint, probes both ways with jumbo frames for a second. So it finds either fault, and declines the lead until that is mended.

At first every large ping was padded. That broke `ScaleTest`'s bound on what an idle controller sends.

## Cost

A follower with this fault may be handed a log, and stall it for one election. By a reading, that can recur when the peers that it probes change. Protocol: `Ping` carries its padding, in version 4.

## Test

`LargePacketsTest.aNodeThatCannotSendThemIsNotHandedItsLogBack`.
