# binary-sub-key

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A sub-key that is not UTF-8 is reordered, and is in two calls at once.

Trigger: a producer that speaks the wire protocol sends a key or sub-key that is not valid UTF-8, such as a binary order ID. Nodes accept it. Then one call fails, or calls are concurrent.

## Cause

`Unfinished` indexed a lone message by the position of its decoded strings, and the next by that of its bytes.

## Fix

Each message keeps the position of its bytes, and the worker orders and returns by that alone. A handler still sees such a sub-key with U+FFFD in it, and it can be skipped but not parked, which is refused in those words.

## Cost

A worker hashes every message's keys, where it hashed only those that overlapped with another.

## Test

`BinarySubKeyTest`.
