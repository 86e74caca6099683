# unpaced-small-files

- Status: fixed
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

A log of many small files was copied at any speed, whatever `copy-bytes-per-second` was.

## Cause

`Download` paused only between the chunks of one file.

## Fix

It pauses after the last chunk too.

## Cost

Such a refill takes as long as the setting says.

## Test

`StoreTest.aRefillOfSmallFilesKeepsItsPace`.
