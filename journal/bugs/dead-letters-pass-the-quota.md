# dead-letters-pass-the-quota

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** a team's two topics are each other's dead-letter topics, and one sub-key is parked in both. It takes only the command line.
- **Effect:** 3 MB that were sent became 226 and 359 MB in about a minute, and went on growing, under a quota of 4 MiB of stored bytes. 2 runs of 2.
- **Control:** with no limit on attempts, 3 MB stay 3 MB.
- **Cause:** a principal's quotas are checked only on its connection (`RuleAuthorizer.java:113`). Dead letters go straight to the intake (`DeadLetterTopics.java:134`). Only a cycle of one topic is refused (`Decisions.java:300`).
- **Fix to try:** refuse longer cycles too, and hold new dead letters at the owner's quota, except for a release's.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/dead-letters-pass-the-quota).
