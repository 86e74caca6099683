# dead-letters-after-a-rollback

- Status: open
- Class: Loss
- Found by: a tester of [lost-lineage](../lost-lineage.md), by reading. Scripts have since shown it in the simulator, and on real processes

## How it showed

A sub-key was parked, and three more of its messages became dead letters. Two disks of its lane's log then went back to snapshots from before those three. The dead-letter topic's log lost nothing.
Five more messages were acknowledged, and the sub-key was released. The group never got the first three of those five, and no error said so.

On six real nodes, the group got 48 of 72 later messages. Two of 24 parked sub-keys each skipped three, and went on. Six more got nothing from after the snapshots, since their letters' numbers had a gap, by reading.

## Cause

A dead letter's ID is its parked sub-key's ID and a count. The lane's log keeps both, so it gives them again once it has gone back.
`DeadLetterTopics` takes a number that it has seen for a second copy, and `DeadLetterReader` replayed the first letter that has each number.

## What has been fixed

A letter's headers say where and when its message was stored. A replay compares that with the part of the lane's index that is in memory, and passes over a letter that the index contradicts.
`Originals` then reads the messages from the lane itself, from after the last true letter. It does the same at a gap in one dead-letter lane's numbers, which shows that the letters' own log went back.

The same script on real nodes now gives 72 of 72. Nothing more is read or sent until a contradiction or a gap shows, and 60 seeds kept their digests.

## What is left

A release still skips messages, with no error, where memory holds nothing against the lost history's letters:

- The messages' lane has split, merged or moved between the rollback and the release.
- By reading: the log has since closed two segments, as it does after 64 MiB or an hour each, or retention has dropped those offsets.
- By reading: the park itself was lost, and the sub-key was parked again under the same ID, at another message from before the snapshots.

A replay that sees the fault cannot always read the lane: retention may have dropped the messages, or the last true letter may be of a parent, or there may be none.
Unless the topic has a true letter too, it then parks the sub-key again, with the error "dead letter N is no longer in the dead-letter topic". A `--discard` there would drop acknowledged messages.

In every case, the dead-letter topic itself may lack letters.
So after such a rollback, [seek](../../docs/topics.md#seeking) the group back to before it parked anything, and do not release. That delivers all that retention has kept.

## Options

| Option | Result |
| --- | --- |
| The dead-letter lane compares a repeated number with its letters in memory, and the writer numbers on from the end | [Built](../trials/dead-letters-compared-on-append.patch), and it passed the first test. It failed once the lane had forgotten the numbers. A new leader has no letters in memory either |
| The reader takes the last letter in a page that has a number | In the same patch. It did not mend that failure |
| The lane compares digests or times | Not built. A late request or a wrong clock looks the same |
| Every replay reads its letters' places from disk, in ancestors too; or a letter's ID names its history | Not built, and likely the whole fix. Each changes every replay or a stored format, and there was no time to check that |

## Test

`RolledBackDeadLettersTest`, with a marked test of the first case that is left. No test has a failover during a replay from the lane.
