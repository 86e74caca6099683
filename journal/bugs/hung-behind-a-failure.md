# hung-behind-a-failure

- Status: fixed
- Class: Stops
- Found by: a tester who attacked the fix of [hung-call-takes-every-worker](hung-call-takes-every-worker.md)

## How it showed

A message that hung its handler stopped all of six workers, because one shortly before it in its slice threw.

## Cause

A worker reports only a slice's oldest unhandled message, and a throw only from the second attempt. Each worker failed the first message once, and hung on the second during the backoff. So the leader heard of neither.

## Fix

After a timeout, a slice reads no further while its oldest message is in its first attempts (`Retries.awaitsIsolation`). The leader isolates that one, so the message that hangs becomes the oldest of its slice, and is reported. The leader also remembers each worker that a slice has timed out on, and not only the last.

Beyond a lane's 32 isolated slices nothing can be isolated, and the message still took every worker. So a slice with a failing message is now held back until that is isolated, once it has hung two workers and half of the group (`Failures.hidesAHungMessage`).

## Cost

After a timeout, a slice's other keys wait while a failing message is isolated: for three attempts, or for eight (2.5 s) if it cannot be. Beyond 32 isolated slices, the slice waits until one is freed or a hung worker recovers, as the guarantees allow, and only its failing message is reported meanwhile.

## Test

`HungBehindAFailureIT`; `HungCallsTest`, beyond the 32.
