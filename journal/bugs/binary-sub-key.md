# binary-sub-key

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A sub-key that is not UTF-8 is reordered, and is in two calls at once.

Trigger: a producer that speaks the wire protocol sends a key or sub-key that is not valid UTF-8, such as a binary order ID. Nodes accept it. Then one call fails, or calls are concurrent.

## Cause

`Unfinished.add` indexes a lone message by `Position.of` its decoded strings, and the next by the position of its raw bytes. They differ, so the next does not wait.

## Fix

None yet.

## Cost

None yet.

## Test

`BinarySubKeyTest`.
