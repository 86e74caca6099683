# A log's time, and what may expire by it

**Decision.** Whatever expires, expires by a log's *uptime*: elapsed time, measured on monotonic clocks and committed with each entry.
Wall clocks only give timestamps, and then by their median. Retention goes by the catalog that the log has committed, and a new group,
a seek or a longer retention is not answered until the topic's logs have committed it.

## The problem

A log's time was the highest wall clock of any leader so far, and passed to child lanes. One node that restarted 25 hours ahead
deleted a day's messages from all three replicas, and then stalled retention for a day. One that was ten minutes slow made a rewound group skip
new messages. One client that stamped in microseconds kept every lane of its lineage from being retired.
Separately, retention compared a log with its own node's copy of the directory, however old, so a log that was cut off
from the controller ignored a new group.

## Options for time

These were argued through with counter-examples, and only the last was built.

| option | why not |
| --- | --- |
| Stamp and expire by the median of the clocks | A single node has no median, and one bad NTP server moves every clock. With one node down, two clocks that differ cannot be told apart: choose the slow one, and messages look a day old when the third returns |
| One elapsed clock for the whole cluster, synchronised by taking the highest | A log that restarts cut off from the rest is behind, and jumps when it rejoins. What it stored meanwhile ages by the jump |
| Uptime for expiry, and timestamps that may go back | A corrected clock recovers at once. But a seek to a time could then read a parent's last messages and skip its child's first: a gap |
| **Uptime for expiry, and timestamps that follow the median and never go back** | Costs 16 bytes a run. Time in which no replica ran does not count, so an outage lengthens retention by as much |

The rules that follow from it:

- A new leader continues the uptime from when it applied the last entry, so an election loses no time and invents none.
- A producer is forgotten by the time that the log showed one window of *uptime* ago (`ProducerWindow`). That replaces two older rules,
  "the slowest clock" and "not in a term's first window", under which a log with frequent elections never forgot anyone.
- A stamp more than a window ahead is refused, as an old one is, and the producer corrects itself.
- A group skips only what was stored before its log adopted it. So a start in the future now means the end, as in Kafka.
- Nodes read the wall clock all the time, and no longer only at start. A corrected clock needs no restart, and the audit's
  `clock-ahead` and `clock-behind` faults, which stepped a clock that nobody was reading, now test something.

**What is left.** If most clocks were ahead, or a single node's was, timestamps stay ahead and advance at half speed until they are right.
Only [a lead of over 30 days](bugs/timestamps-stay-ahead.md) is undone at once. Nothing is deleted, skipped or stalled meanwhile.

## Options for a stale directory

| option | why not |
| --- | --- |
| Trim only under a lease from the controller | Disks fill while the controller is down, and a lease must still be waited out before the answer |
| Answer once every log has adopted the change | One log in 300 that is down would block every topic's new groups |
| **Answer once the topic's logs have** | The directory may not know all of them. So a log's report counts only when the directory knows all its seals, and a child carries the version that its parent's log had |

The wait is part of the directory (`Unconfirmed`), so that it outlasts the controller's term, a retry waits as the first attempt did, and a second
worker cannot take the group for ready. A `Trim` or an `Expire` that was decided by an older catalog does nothing.

## A wrong guess

We took the median of "this node's clock and all that it hears from". A seed dials itself, so a wrong clock had two votes in four.
`WrongClocksTest.aWelcomeFromANodeThatIsAnHourBehind` caught it.
