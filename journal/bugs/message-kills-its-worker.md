# message-kills-its-worker

- Status: open
- Class: Stops
- Found by: the fix of [crashing-message-is-never-stuck](crashing-message-is-never-stuck.md), of which it is what is left
- Summary: A message that kills a worker's whole process, each time it is started, stops its slice, is never reported, and cannot be skipped

## How it showed

A message that kills a worker's whole process, each time it is started, stops its slice, is never reported, and cannot be skipped.

It has been shown only in the simulator.

## Cause

Only a worker reports a failure. The leader counts nothing against a message whose worker dies.

## Fix

None has been tried. The leader could list the first message of a slice that has lost several workers at one offset. But a worker dies with all its slices and its last progress, so most such messages would be sound, and an operator might skip one.
To name the right one, a worker would have to tell its leader of each suspect call, and wait for an answer before making it.

Or the leader could do it alone, with no new format. After two workers are lost at one offset, it would send the slice a message at a time, and list one that is alone at several more losses. That has not been built.
It would need random waits, so that a sound message of another slice is not always beside the bad one. And it must leave out copiers, which report progress only as they commit.

## Test

`SlowFailuresTest.aMessageThatKillsItsWorkersIsReported` is marked.
