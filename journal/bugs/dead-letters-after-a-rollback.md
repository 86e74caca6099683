# dead-letters-after-a-rollback

- Status: open
- Class: Loss
- Found by: a tester of [lost-lineage](../lost-lineage.md), by reading. Scripts have since shown it in the simulator, and on real processes

## How it showed

A sub-key was parked, and three more of its messages became dead letters. Two disks of its lane's log then went back to snapshots from before those three. The dead-letter topic's log lost nothing.
Five more messages were acknowledged, and the sub-key was released. The group never got the first three of those five, and no error said so. With no dead letters after the snapshots, it got all five.

On six real nodes, two of 24 parked sub-keys each skipped three messages, and went on with later ones. The control got all of them.
Six more sub-keys got nothing from after the snapshots, while the run lasted. By reading, their letters' own log had gone back, and a replay passes no gap.

The skipped messages stay in their topic until its retention drops them. So after such a rollback, [export](../../docs/export.md) the parked sub-keys' messages, or read them with a new group.

## Cause

A dead letter's ID is its parked sub-key's ID and a count. The lane's log keeps both, so it gives them again once it has gone back.
`DeadLetterTopics` takes a number that it has seen for a second copy, and `DeadLetterReader` replays the first letter that has each number.

## Why it is open

A letter must be matched by the message in it, and not by its number alone. The writer could read and compare whatever the topic has beyond its count, and go on from the end if they differ.
That is a new step in a protocol that must work across failovers and seals, and there was no time to check it.

## Test

`RolledBackDeadLettersTest`.
