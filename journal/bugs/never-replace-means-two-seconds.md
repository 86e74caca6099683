# never-replace-means-two-seconds

- Status: fixed
- Class: Wrong answers
- Found by: a tester, on real processes

## How it showed

With `--replace-after-millis 9223372036854775807`, to turn replacement off, a stopped node had its replicas replaced and was forgotten within 15 s.

## Cause

The setting overflowed when it was turned into nanoseconds. So did `merge-quiet-millis`.

## Fix

`Tuning` takes any duration of over ten years for ten years.

## Cost

None.

## Test

`NeverReplacedTest`.
