# copied-history-repeats

- Status: open
- Class: Wrong answers
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator
- Summary: After two of a log's disks go back, a named producer's replay may be stored twice, with one ID
- Fix: argued

## How it showed

A send was stored and not answered. Two of its log's disks then went back, and its producer sent it again, to the reopened log. The third replica's messages were later copied in, so it was stored twice, with one ID.
A handler that is idempotent by the ID is not harmed.

## Cause

`HistoryCopier` copies all that follows the offset at which two histories part. The log deduplicates by sequence numbers in a lane, and stored records do not carry those.

## What has been fixed

A message may be sent again before the copy, during it or after it, so there are five rules.

| It is sent again | Rule |
| --- | --- |
| before the copy | The copier reads every lane that has had the position, in any log, and leaves out the records that it finds (`RepeatSearch`) |
| during the copy, as a named producer's replay | Each log that is searched refuses the topic's named producers as busy, from before the search. The copier renews that hold each second, and it lapses after 5 s |
| later, as a retry | Before that search, the log commits that it has forgotten its producers. It then refuses any send that is in doubt, which fails as "unknown" |
| later, as a retry that a sealed lane has redirected | Every log that is searched forgets its producers too. A send with an unanswered attempt stays in doubt in the child, with its first timestamp |
| later, as a named producer's replay | After the copy, the log takes the other history's watermarks |

The search keeps at most 100,000 rows. With more, it looks for half as many records at a time.

## What is left

One case that a tester showed still stores a message twice, with one ID.

A lane had split or moved into a log on nodes that the controller then forgot. A named producer replays to the reopened parent, and the forgotten log later comes back whole.
Under load it showed in 9 runs of 12, with 18 to 59 repeats among 200 earlier rows. The producer had been stopped by [its lost lanes](client-of-a-lost-history.md), and replayed all its rows.
On real processes, one run read 269 messages for 200 rows. With the replay after the histories had met, it read 200.

**Nothing can prevent that second copy.** Compare a run in which the power fails at the moment of the snapshots, no node is added, and the producer first starts afterwards. The old disks and the new producer read and receive the same bytes in both.
There the rows have never been sent, and must be stored with no operator. So they are stored here too, and both copies are acknowledged before the histories meet.

Nor can it be undone: each history may have delivered its copy by then. Hiding one from later reads would spare only some groups, and would make every read search the topic.

A second model tried to break this argument. **Its verdict is that it holds,** while a power cut must heal with no operator (N6).

| Attempt | Why it fails |
| --- | --- |
| Hold named sends after a restart, until every log has reported | The old disks do not know that the forgotten log exists |
| Record a node or a move on the old disks first | The snapshots are older than the record |
| Have the producer show its last receipt | A new process has only its name and its rows. A row that was stored and never answered has no receipt |
| Hold named sends for a fixed time | The forgotten nodes may stay away for longer |
| Drop the forgotten log's copy when it returns | Both receipts have been given, and groups may have had both copies |

**The repeats are listed** when the histories meet (`RepeatAudit`). The leader of each lane that is sealed again searches for its messages, and its ancestors', in every other lane that has had their positions. It logs each ID that it finds, and tells the controller the count.

**Health is then degraded** until an operator runs `braid node dismiss`. The count is part of the metadata (`Repeats`), so it outlasts elections, restarts, and the messages and their topic. A dismissed lane is remembered, so a later leader's search raises it again only by finding more.
No export is needed, since both copies are in the cluster. Format 5 has no place for the count: there each leader reports it once its own search has found it, until the messages expire or the format is raised.

The stop that is possible is already made: a producer that has seen the lost lanes stops.

By reading, with no script:

- The search misses a repeat that retention has already dropped, and a replay while the copier stalls for over 5 s.
- A send fails as "unknown", and the reopened log then says that its lane was sealed without it. The application resends it after the copy.

## Cost

The copy begins a second later, reads those lanes once for each lane that it copies, and waits for their logs. Sends that are in doubt in those logs at that moment fail as "unknown". The topic's named producers wait there until 5 s after the copy, so a long copy can outlast their deadlines.

Each later leader of that log searches again, until the lane's messages have expired. It reads one page every 10 ms, so the list of a large lane comes late.

A send that went unanswered, was then redirected, and then fails, says "unknown" where it said "not written". Only a client of this release keeps that doubt.

## Test

`CopiedHistoryTest`, with a marked test for the case that is left, one that its repeats are listed, and two of health. Without its fix, the redirected retry is stored twice on three seeds of four. No test has over 100,000 repeats, or a child in a log that has no copier.
