# gap-at-the-first-map

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [gap-after-out-of-memory](gap-after-out-of-memory.md)

## How it showed

A producer ran out of heap just as its first map came, with 600,000 sends waiting. It went on, and stored an order's second event without its first.

## Cause

The fetch is shared between producers, so its callback ran outside the `FailStop` that stops one whose task has thrown.

## Fix

The producer takes the answer through its own `FailStop`.

## Cost

None.

## Test

`OutOfMemoryAtTheFirstMapIT`.
