# unknown-for-good-at-a-quota

- Status: open
- Class: Stops
- Found by: a tester (a model)
- Summary: If a failover befalls a send that waits at a quota, it fails for good as unknown after 2 minutes, though its lane has been answering it

## How it showed

If one failover befalls a send that waits at a quota, it fails for good as "unknown" once the producer window has passed, though its lane has been answering it all along.

Three nodes. A topic is at its quota, and the guide's `PatientSender` sends one message. The leader is paused for 4 s.
With the default window, the send fails twice with `unknown: the deadline passed: topic pay is at its quota`, and then with `its lane no longer remembers it`, which cannot be resent. The topic has no copy of it.

That breaks B15 (X36), since the failover causes the error, and G1.8, by which such a send fails as "not written". G4.3 lets a lane forget only a silent producer.
producer.md admits that any doubt of over 2 minutes is final. [retry-after-unknown](retry-after-unknown.md) admits it only for a lane that is out of reach.

It showed on 212b07b6 in 2 runs of 2, with windows of 20 s and 2 minutes. In the control nothing is paused, and the message is saved once when the quota is lifted. It also shows on a5a6928b.
It may be the lead in which 136 sends failed for good, since `record/mix.py` sets quotas. That record was not examined.

## Cause

The attempt at the paused leader is never answered. Each later refusal acquits only its own attempt, so `Send.doubts` stays at 1, and `Transmitter.launch` keeps the first stamp.
`Sequences.admit` finds that too old once the window has passed it, and `ProducerCore.onBadStamp` fails the outbox. By reading, full disks do the same.

No fix was tried. A leader that has committed in its own term could say, with a refusal, that the sequence was not saved as of that time.

## Test

[Its script](../../testing/repro/record/unknown-for-good-at-a-quota), with `Patient.java`. `WINDOW=120` gives the default window.
