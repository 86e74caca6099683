# half-a-surrogate-pair

- Status: fixed
- Class: Wrong answers
- Found by: reading the client

## How it showed

Keys that differed only in half of a surrogate pair, as `substring` may leave, were stored as one, with `?` in its place.

## Cause

`String.getBytes` replaces what UTF-8 cannot hold.

## Fix

`Message` and `SubKey` refuse such text when they are made. Names of topics and groups are ASCII without `?`, so they were refused already.

## Test

`MessageTest`, and the odd producers of `testing/check`.
