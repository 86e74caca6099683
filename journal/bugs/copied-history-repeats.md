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

A message may be sent again before the copy, during it or after it, so there are four rules.

| It is sent again | Rule |
| --- | --- |
| before the copy | The copier reads every lane that has had the position, in any log, and leaves out the records that it finds (`RepeatSearch`) |
| during the copy, as a named producer's replay | Each log that is searched refuses the topic's named producers as busy, from before the search. The copier renews that hold each second, and it lapses after 5 s |
| later, as a retry | Before that search, the log commits that it has forgotten its producers. It then refuses any send that is in doubt, which fails as "unknown" |
| later, as a named producer's replay | After the copy, the log takes the other history's watermarks |

The search keeps at most 100,000 rows. With more, it looks for half as many records at a time.

## What is left

Two cases still store a message twice, with one ID. A tester showed both in the simulator.

- The reopened log has told a producer that its lane was sealed without the send, and the producer then cannot reach the child until the search has ended. That send is no longer in doubt, so no log can tell it from a new one.
- A lane had split or moved into a log on nodes that the controller then forgot. A named producer replays to the reopened parent, and the forgotten log later comes back whole. That is no race, and no copier has a part in it: both records were acknowledged before the histories met.
  Under load it showed in 9 runs of 12, with 18 to 59 repeats among 200 earlier rows. The producer had been stopped by [its lost lanes](client-of-a-lost-history.md), and replayed all its rows.
  On real processes, one run read 269 messages for 200 rows. With the replay after the histories had met, it read 200.

By reading, the search also misses a repeat that retention has already dropped, and a replay while the copier stalls for over 5 s.

The first case needs a send that was ever in doubt to keep its timestamp, which has not been tried. The last needs groups to leave out repeats as they read.

## Cost

The copy begins a second later, reads those lanes once for each lane that it copies, and waits for their logs. Sends that are in doubt in that log at that moment fail as "unknown". The topic's named producers wait there until 5 s after the copy, so a long copy can outlast their deadlines.

## Test

`CopiedHistoryTest`, with a marked test for each of the two cases that are left. No test has over 100,000 repeats.
