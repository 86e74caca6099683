# mended-deploy-waits-out-its-pauses

- Status: open
- Class: Delays
- Found by: [a tester](../check-after-0.3.0.md) (a model)
- Summary: After a release that crashed on every message is mended, the sub-keys that were blamed wait for up to 8 minutes more

## How it showed

Two real workers ended their process at every first call, and were restarted for 85 s. That listed 12 sound messages as `crash`.
A mended worker then had 97% of 4,000 messages within 6 s, and the last sub-key after 42 s. None was skipped or reordered. That was one run.

## Cause

[A message that kills its workers](../deadly-messages.md) is tried after pauses that double, up to 8 minutes (`StoppedWorkers`). A release that dies on everything makes sound messages look so, and no pause ends early.
Until the pause ends, a sealed lane's children wait too.

## Why it is open

No fix was tried. The pause could end when another blamed message of the group succeeds. A new leader tries the message at once, but no command ends a pause.

## Test

`DeadlyMessageTest.aMendedReleaseIsSoonSentWhatABrokenOneDiedOn` is marked.
