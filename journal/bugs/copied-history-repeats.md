# copied-history-repeats

- Status: open
- Class: Wrong answers
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

A send was stored and not answered. Two of its log's disks then went back, and its producer sent it again, to the reopened log. The third replica's messages were later copied in, so it was stored twice, with one ID.
A handler that is idempotent by the ID is not harmed.

## Cause

`HistoryCopier` copies all that follows the offset at which two histories part. The log deduplicates by sequence numbers in a lane, and stored records do not carry those.

## What has been fixed

A message may be sent again before the copy or after it, so there are three rules.

| It is sent again | Rule |
| --- | --- |
| before the copy | The copier reads every lane that has had the position, in any log, and leaves out the records that it finds (`RepeatSearch`) |
| later, as a retry | Before that search, the log commits that it has forgotten its producers. It then refuses any send that is in doubt, which fails as "unknown" |
| later, as a named producer's replay | After the copy, the log takes the other history's watermarks |

The search keeps at most 100,000 rows. With more, it looks for half as many records at a time.

## What is left

Three cases still store a message twice, with one ID. The bug was once marked as fixed, with the first two as limits of promise 4. A tester then showed all three in the simulator.

- A named producer replays a record while the copy is under way. To take the watermarks first would close that. But the log would then drop a replay of what a damaged folder never delivers, and a loss is worse than a repeat.
- The reopened log has told a producer that its lane was sealed without the send, and the producer then cannot reach the child until the search has ended. That send is no longer in doubt, so no log can tell it from a new one.
- A lane had split or moved into a log on nodes that the controller then forgot. A named producer replays to the reopened parent, and the forgotten log later comes back whole. That is no race, and no copier has a part in it: both records were acknowledged before the histories met.
  Under load it showed in 9 runs of 12, with 18 to 59 repeats among 200 earlier rows. The producer had been stopped by [its lost lanes](client-of-a-lost-history.md), and replayed all its rows.
  On real processes, one run read 269 messages for 200 rows. With the replay after the histories had met, it read 200.

By reading, the search also misses a repeat that retention has already dropped.

The first case needs a log to hold named producers while it copies, and a way to end that wait. The last needs groups to leave out repeats as they read.

## Cost

The copy begins a second later, reads those lanes once for each lane that it copies, and waits for their logs. Sends that are in doubt in that log at that moment fail as "unknown".

## Test

`CopiedHistoryTest`, with a marked test for each of the three cases that are left. No test has over 100,000 repeats.
