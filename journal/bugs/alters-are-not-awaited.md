# alters-are-not-awaited

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

After answered alters, a log still dead-letters by a policy that is off, and ignores a new quota.

It breaks N3, G1.8 and O13, and B10 for a group that no longer chooses the exception. Two nodes of five are cut off from the three of the controller. `group alter` turns automatic dead-lettering off, and `topic alter` sets a quota of 1 MiB. Both end with 0. Only then are messages sent.
A sub-key is parked by policy, while `group describe` says that only an operator dead-letters. All of 10 MB are saved. It showed in 2 runs of 2, on a5a6928b. In the control the commands come before the cut: nothing is parked, and 2 MB are saved.
It was lead 5 of the findings in `record`, and is kin to pass-off-is-not-awaited.

## Cause

`HeldAnswers.unconfirmed` holds the answer only for a new group, a seek or a longer retention. `GroupLane.deadLetterPolicy` goes by the metadata of its node, and `TopicQuotas.java:223` by the catalog of its log.

## Fix

None yet. Hold the answer to every change of a topic or group until the logs of the topic have adopted it, and read policies from the catalog. By reading, `--splitting off` needs that too.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/edges/alters-are-not-awaited).
