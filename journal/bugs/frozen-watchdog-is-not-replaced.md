# frozen-watchdog-is-not-replaced

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A Python worker does not notice for a long time that one of its watchdogs is frozen. If the other and its gateway then fail, another worker handles the same message during its call.

- **Promises:** D3; python.md: "One that is killed or frozen is replaced once the lock is free."
- **Trigger:** an idle worker's twin is frozen. After 30 s, the child and the gateway's node are killed, in a call that keeps the interpreter's lock.
- **Effect:** the twin had not been replaced. The other worker began the message during the call.
- **Control:** the twin is killed, and not frozen. It was replaced, and no call overlapped.

## Cause

A watchdog never answered, so `_write` found one frozen only once its pipe had been full for 5 s. An idle worker writes four small plans a second into 64 KiB, which takes minutes.

A worker that had no gateway wrote nothing, and so replaced not even a dead one. A watchdog that froze as it started was waited for without end.

## Fix

- Twice a second, each writes the time to its standard output. One whose last time is 2 s old is replaced, and does not count as having been told of a call.
- The worker checks that with every plan, so before every call, and before every attempt to reach a gateway. It reads the pipe only when the times that it has are too old.
- A start that takes a minute has failed.

| option | why not |
| --- | --- |
| Count the unread bytes in its pipe, or have it answer each plan | The wait begins only once the lock is free. Of two calls in a row that keep the lock, the second would begin with a frozen watchdog |
| Read its state in `/proc` | That shows a signal's stop, but not a frozen cgroup, and only on Linux |
| Times in a shared file | A container may have no folder to write in |

## Cost

Sound watchdogs are replaced too if they were paused or starved for 2 s, or if a call kept the lock until their pipe was full: about 15 minutes on Linux. The old ones vouch until the new ones are ready.

## Limits

If one freezes and the other fails within 2 s, or within one call that keeps the lock, the worker [counts as failed](killed-watchdog-overlaps-a-call.md#limits). On Windows, where these pipes block, a frozen child is not noticed. Only Linux was tested.

## Test

[Its script](../../testing/repro/gateways/frozen-watchdog-is-not-replaced). `clients/test` freezes each of the two while the lock is kept, and wants it replaced by the very next plan. It also freezes one while no gateway answers. No test waits out the minute of a start.
