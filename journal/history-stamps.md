# An offset names its history

## The problem

When two disks go back, a log uses offsets again. A worker, a copier or a bookmark that holds an offset of the lost history then skips messages
that were acknowledged afterwards. [Dead letters](bugs/dead-letters-after-a-rollback.md) have the same fault with their numbers.

Each holder guessed on its own. `SliceSender` disbelieved a worker that claimed more than was sent, which fails once the lane has filled again.
`Tails` and `RollbackCheck` compared a copier's last messages. `Originals` scanned the dead letters. A `Bookmark` named its cluster and topic, but no history.

## The rule

1. Each leader draws a random 64-bit *stamp* when it begins to lead. Zero means unknown.
2. A lane keeps rows of (first offset, stamp), and adds one at its first message under each stamp.
3. A holder keeps its next offset, and the stamp of the message before it.
4. The lane believes it only if the offset is not past its end, and its own row for that message has that stamp. Offset 0 needs no stamp.
5. Trimming keeps the row of the last message that it trimmed, and all later rows. An offset whose row is gone is below the lane's start, so its holder is told that messages have expired.

One process writes under a stamp, so an equal offset and stamp prove an equal prefix.

## The model

[stamps.pml](../testing/models/stamps.pml) has one lane of three messages, trimming, one holder, and three faults among failovers and rollbacks. A holder that is believed must have read this history.
One that has read it must not be refused, unless its next message was trimmed.

| variant | result |
| --- | --- |
| random stamps | holds in all 181,401 states |
| no stamps, only a check of the lane's end | a holder of a lost history is believed |
| Raft terms as stamps | the same, since terms repeat after a rollback |
| an offset whose row was trimmed is believed | the same |
| the lane's newest stamp is compared | a sound holder is refused |
| rows are trimmed with their messages, but for the last | a sound holder is refused |

The last was our first design. It fails a holder that stands at the first retained offset, if a new row begins there.

The model takes stamps never to collide, so a machine that is cloned with its memory is outside it. It also leaves out Raft, seals, dead letters, a copier's sink
and the raise of the format.

## What was built

| holder | rule |
| --- | --- |
| A lane | `Command.BeginHistory` begins a leader's first entry in format 5, also when the format rises in its term. Each `Page` carries its rows |
| A worker | It reports the stamp of the last offset that has arrived, and joins no page that disagrees. `ReportCheck` then has the slice start again from its committed offset |
| A grant, or a parked ID | The counter skips up to 2^32 at each leader. A stamp alone would believe a reused grant over another range |
| A dead letter | Its producer has 32 bits of its message's stamp. The writing leader's stamp would store letters twice at each failover |
| A standby | Each watermark keeps 32 bits of its stamp. A copy that reaches one and disagrees is refused, in the commit that would store it |
| An archive | Its copier is a worker, so new messages reach the keeper as repeats, and `Repeats` looks for each in the archive. A manifest has its offsets' stamps, for readers |
| A bookmark | It keeps a `StampedOffset` for each lane, which also says whether the lane was sealed there. So a seal needs no stamp. Once that lane is retired, [its children's births](bugs/bookmark-passes-a-second-seal.md) tell one seal from another |

## Options

| option | why not |
| --- | --- |
| New grants at every failover | It needs no format, but each failover would repeat messages, and wait for every call |
| Only judge a worker's first report by the lane's end at the takeover | Built, for old clients and format 4. It fails if the lane refills under one leader, and the worker reaches the next |
| A stamp in each entry's header | Eight more bytes in every entry, and the grants still need to know when it changes |

## Limits

- Messages from before the raise have no stamp. The old guesses stay for them.
- An offline read does not compare a bookmark's stamps with the archive's.
- A lane or a parked sub-key keeps 4,000 rows, so that a leader that flaps cannot fill the heap. It then [folds the oldest](bugs/stamp-is-forgotten.md), and refuses whoever holds one of those.
- A call that began in the lost history is unknown to the new one, and may overlap a call of the same sub-key if it outlasts a lease.

A page costs about 13 more bytes, and so does a report. The effect on speed has not been measured.
