# unsent-entry

- Status: fixed
- Class: Stops
- Found by: a tester's reading of the fix of [oversized-entry](oversized-entry.md)

## How it showed

A log never commits again, if it starts on a folder in which an earlier version's leader wrote an entry of over 32 MiB.

## Cause

No frame could carry that entry, so only that replica has it. Recovery keeps it, so no other replica may be elected, and this one can replicate nothing further. An entry just under that size could also be put in one frame with others.

## Fix

Recovery cuts off an entry of over 32 MiB, unless the log has one replica: it was never sent, so neither it nor any later one was committed. A frame may be 1 KiB longer than that, and an entry that is over today's limit starts a frame, so every entry that is kept can be sent.

## Cost

Protocol: nodes and clients accept frames that are 1 KiB longer.

## Test

`UnsentEntryTest`.
