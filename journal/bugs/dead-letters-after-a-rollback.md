# dead-letters-after-a-rollback

- Status: fixed
- Class: Loss
- Found by: a tester of [lost-lineage](../lost-lineage.md), by reading. Scripts have since shown it in the simulator, and on real processes

## How it showed

A sub-key was parked, and three more of its messages became dead letters. Two disks of its lane's log then went back to snapshots from before those three. The dead-letter topic's log lost nothing.
Five more messages were acknowledged, and the sub-key was released. The group never got the first three of those five, and no error said so.

On six real nodes, the group got 48 of 72 later messages. Two of 24 parked sub-keys each skipped three, and went on. Six more got nothing from after the snapshots, since their letters' numbers had a gap, by reading.

## Cause

A dead letter's ID is its parked sub-key's ID and a count. The lane's log keeps both, so it gives them again once it has gone back.
`DeadLetterTopics` takes a number that it has seen for a second copy, and `DeadLetterReader` replayed the first letter that has each number.

## Fix

A letter's producer now depends on [the history stamp](../history-stamps.md) of its message. The sub-key keeps the stamp of each number, through splits and merges, and a replay takes only those letters. Parked IDs are no longer given again.

A new test then showed a second way. If the rollback also lost the lane's seal, its child had inherited the sub-key already, and never heard of later letters.
So a lane that is sealed again keeps its parked sub-keys listed until they are released there too. Letters from before the rollback then come twice.

An earlier fix stays for letters of format 4. A replay compares a letter's headers with the lane's index in memory, and `Originals` reads the lane itself if they disagree. That fails once the lane has moved, or the messages are old.
`Originals` also fills a gap in the numbers, which shows that the letters' own log went back. If it cannot, the sub-key is parked again with an error.

## Cost

Format 5. A parked sub-key has a row for each leader that saved its messages, and [at most 4,000](stamp-is-forgotten.md).

## Options

| Option | Result |
| --- | --- |
| The dead-letter lane compares a repeated number with its letters in memory, and the writer numbers on from the end | [Built](../trials/dead-letters-compared-on-append.patch), and it passed the first test. It failed once the lane had forgotten the numbers. A new leader has no letters in memory either |
| The reader takes the last letter in a page that has a number | In the same patch. It did not mend that failure |
| The lane compares digests or times | Not built. A late request or a wrong clock looks the same |
| Every replay reads its letters' places from disk, in ancestors too | Not built. Retention may have dropped them |

## Test

`RolledBackDeadLettersTest`, in both formats, and `RolledBackClientsTest`. No test has a failover during a replay from the lane.
