# large-packets-not-sent

- Status: fixed
- Class: Delays
- Found by: a tester of the second session, beside [healthy-nodes-give-way](healthy-nodes-give-way.md)

## How it showed

The way out of a node dropped large packets. It lost its logs by election, was handed them back about every 5 s, and each time stalled them until another election.

## Cause

Only the echo of a probe was large, so a node tested only the way in. As a follower it sends nothing large, so it kept up, and its log's leader gave way to the preferred replica.

## Fix

The ping is as large as its echo, so the node finds either fault, and declines the lead until it is mended. A node that has just lost a log also probes with jumbo frames for a second.

## Cost

10 KB a second more out of each node that is not idle. Protocol: `Ping` carries its padding, in version 4.

## Test

`LargePacketsTest.aNodeThatCannotSendThemIsNotHandedItsLogBack`.
