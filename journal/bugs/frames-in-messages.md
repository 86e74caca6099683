# frames-in-messages

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A message that looks like log entries makes a crash pass for damage, and the log never opens.

## Cause

A single node is killed while it writes a message whose value looks like entries of its log. The power stays on: an entry is written in pieces of 256 KiB, so a kill can tear it. `Recovery.provesSynced` takes the producer's bytes for proof of damage, and the log never opens again. See `FramesInMessagesTest`. The control has a wrong checksum in each frame.

## Fix

Each entry carries its log's secret: 63 random bits that its first leader drew, and that no client is sent. Only a frame with that secret proves damage. A log has none until this version has written an entry to it, so a power cut that tears that very entry is judged as before.

## Cost

Format: the secret takes the place of the leader's time of day in an entry's header, which nothing read, and the checkpoint ends with it. Earlier folders open as they are.

## Test

`FramesInMessagesTest`, `FramesInMessagesIT`, `StoreTest.aCheckpointOfTheVersionBeforeIsRead`.
