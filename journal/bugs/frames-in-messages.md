# frames-in-messages

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A message that looks like log entries makes a crash pass for damage, and the log never opens.

## Cause

A single node is killed while it writes a message whose value looks like entries of its log. The power stays on: an entry is written in pieces of 256 KiB, so a kill can tear it. `Recovery.provesSynced` takes the producer's bytes for proof of damage, and the log never opens again. See `FramesInMessagesTest`. The control has a wrong checksum in each frame.

## Fix

None yet.

## Cost

None yet.

## Test

`FramesInMessagesIT`, `FramesInMessagesTest`.
