# message-kills-its-worker

- Status: open
- Class: Stops
- Found by: the fix of [crashing-message-is-never-stuck](crashing-message-is-never-stuck.md), of which it is what is left

## How it showed

A message that kills a worker's whole process, each time it is started, stops its slice, is never reported, and cannot be skipped.

It has been shown only in the simulator.

## Cause

Only a worker reports a failure. The leader counts nothing against a message whose worker dies.

## Fix

None has been tried. The leader could list the first message of a slice that has lost several workers at one offset. But a worker dies with all its slices and its last progress, so most such messages would be sound, and an operator might skip one.
To name the right one, a worker would have to tell its leader of each suspect call, and wait for an answer before making it.

## Test

`SlowFailuresTest.aMessageThatKillsItsWorkersIsReported` is marked.
