# unknown-for-good-at-a-quota

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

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

## Fix

The leader renews the stamp (`RenewedStamps`). Whenever an ageing send arrives, and the applied state still knows that it is unsaved, the leader notes that state's time. Any save would be later, and so would leave a row that lasts a window beyond it. Once there is room, that time goes into the entry as the stamp.
The note also covers the sends behind it, unless they have earlier stamps. Nothing new is stored or sent, so every client gains.

| Option | Why not |
| --- | --- |
| A refusal says "not stored", which clears the producer's doubts | The unanswered attempt may still be in a socket, so a later "not written" could be false. It also needs a new format |
| The producer takes a new stamp at each refusal | A relay or a deposed leader refuses too, and the producer cannot tell which knew the lane |
| The log forgets nobody while a send waits | One full topic would fill every topic's deduplication memory |

## Limits

The notes are one leader's. If the lead changes again, or the lane is sealed, once the first stamp is over 2 minutes old, the send still fails as unknown. So it does if it cannot reach its lane for that long, as when its principal's quota stops it first. [Promise 4](../../docs/guarantees.md#4-once) allows each.

## Cost

A leader keeps up to 16,384 notes, only for sends that have been in doubt for a quarter of the window.

## Test

`DoubtAtAQuotaTest`, and [its script](../../testing/repro/record/unknown-for-good-at-a-quota), with `Patient.java`. `WINDOW=120` gives the default window.
