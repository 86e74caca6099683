# mirror-of-a-rolled-back-source

- Status: fixed
- Class: Wrong answers
- Found by: an independent review

## How it showed

Each site was one real node. Three messages were copied, and then the source's only disk went back to an earlier copy, with no `cluster restore`. The source acknowledged more messages.
A planned switch ended with status 0, but the new site lacked some of those. They were left only in the fenced topic.

In a larger cluster it would take two disks of one log going back at once, which is [outside the promise](../../docs/guarantees.md#1-saved) for the earlier messages.

## Cause

A standby knows a message by its lane and offset at the source. A log that has gone back uses its offsets again, so the standby takes the new messages for repeats. So did an archive.

## Fix

Comparing the lanes' lengths came first, and misses a lane that has grown again. Two histories of a lane differ from some offset on, so the last message that was copied speaks for all before it.

- **The standby keeps that message's `Fingerprint`:** its offset, and 20 bits of its checksum and log time. It is a second watermark, which each log applies before the messages. So no core and no format changed.
- **A copier looks for those messages at the source before it overwrites their fingerprints,** whenever a slice is new, is sent from another offset, or has paused (`Tails`). It looks for its own last ones too, since it may have run through the rollback.
- A repeat that is later than its range's fingerprint was never copied. That covers offsets that had none of a slice's messages.
- Whoever finds a rollback records it in the standby, which ends every copier and refuses every switch.
- **A switch compares every lane before it fences.** It also waits for the copiers' group, whose progress goes back with its log, and not only for the watermarks.
- **An archive's keeper compares each lane's last repeat with what the archive has** (`Repeats`). Its copiers use `Tails` too, and report a rollback with a receipt that no keeper passes.
  They also check eight of their last messages each second. Without that, one that woke on a lane of exactly its old length noticed nothing.

A pause is 500 ms between two log times, since a rollback needs a restart and an election. Checking every batch would have cost a busy lane a call to the far site each time.

## What it cannot see

This list is of format 4. [Stamps](copier-through-a-rollback.md) have since closed the two races.

- One fingerprint in a million matches by chance.
- A message that has expired cannot be compared, and nor can one whose only witness was a frozen copier that is killed just after it wakes and writes.
- An archive's copier that runs through a rollback has its fingerprints only in memory. If it ends before it has compared them, the archive goes on without the messages that took their offsets.
- A forced promotion asks the source nothing.

So the guides still say to replace a standby and an archive after any rollback.

## Cost

A batch with a lane that has paused waits for one call to each of the standby's logs, and one to the source for each such lane. The figures in [the mirror's page](../mirror.md) are from before that.

## Test

`MirrorGapsIT.aSwitchAfterARollbackFailsOrHasAllThatCameLater` and `MirrorGapsIT.anArchiveEndsAfterARollback`, with `-Dbraid.slow=true`.
