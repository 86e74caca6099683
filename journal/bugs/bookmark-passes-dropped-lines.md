# bookmark-passes-dropped-lines

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

In `read --bookmark place | loader`, the loader failed before it had taken a byte. The read ended with 0, and the next gave none of the 200 lines.

## Cause

The bookmark was saved once the lines were in the pipe.

## Fix

It is saved once they have been taken out. If the reader goes before the read ends, the bookmark goes back to where that run began, since the reader may have buffered any of its lines.

## Cost

A read with a bookmark waits for its reader. Nothing tells the writer of a pipe that its reader failed after the last line; `consume --exec` is for that.

## Test

`ConsumeIT.aBookmarkPassesNothingThatADeadReaderLeftInItsPipe`
