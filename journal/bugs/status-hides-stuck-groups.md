# status-hides-stuck-groups

- Status: fixed
- Class: Wrong answers
- Found by: a model, by reading

## How it showed

The standby's site could not create a group's dead-letter topic, so no group's progress was mirrored. `mirror status` gave only the lag of the messages, which were being copied.

## Cause

The status asks only the source, and only the copiers' logs had the failure.

## Fix

A copier adds it to its name, which goes with each of its reports. The status says so while every copier does.

## Cost

`mirror status --json` has one more field. No metric or alert shows it.

## Test

`MirrorGapsIT.theStatusSaysWhileGroupsAreStuck`.
