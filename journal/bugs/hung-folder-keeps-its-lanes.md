# hung-folder-keeps-its-lanes

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

The folder hung for one of two copiers. After 130 s, none of 1,000 new messages was archived.

## Cause

Only a bucket's calls had a limit.

## Fix

A folder's calls run on other threads, and fail after the same 45 s.

## Cost

A hand-over for each call, and a thread for each that hangs.

## Test

`FolderStoreTest.aCallThatHangsFails`
