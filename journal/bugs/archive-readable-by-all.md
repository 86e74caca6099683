# archive-readable-by-all

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

With a umask of 022, any user of the machine could read the messages of an archive in a folder.

## Cause

The folder store set no permissions.

## Fix

It makes folders with 0700 and files with 0600.

## Cost

Copiers and readers of one folder must be one user. What a5a6928b wrote keeps its modes.

## Test

`FolderStoreTest.whatItWritesIsPrivate`
