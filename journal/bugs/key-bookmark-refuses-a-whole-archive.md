# key-bookmark-refuses-a-whole-archive

- Status: fixed
- Class: Wrong answers
- Found by: a tester of fb4bf858 (a model)

## How it showed

A `--key` bookmark is made in a restored topic. An archive of that topic is then begun, and has every message. It refused five or six such bookmarks of eight: `its next messages may have expired before that began`.
Any archive that began after an expiry did the same to a bookmark that had read those messages.

## Cause

The check compared two times. The archive's is the latest of all the topic's lanes, and the bookmark's is that of its own lanes at its first read. Each log dates a copy's lanes a few milliseconds apart.

## Fix

If the times leave a doubt, offsets decide: the bookmark goes on if it has reached the offset at which the archive began in each of its lanes, and the archive knows every lane that it has yet to finish.

The time until which a topic was a copy can also rise after the first read, and would then have excused a real expiry. A bookmark now keeps it apart from what has expired.

## Cost

One more read of a manifest, once. A bookmark of a5a6928b needs one run without the archive first.

## Test

`HistoryGapsIT.aLaterArchiveRefusesOnlyABookmarkThatHasMissedMessages`, `CopiesTest.aLaterDateExcusesNoExpiry`, and [its script](../../testing/repro/standbys/key-bookmark-refuses-a-whole-archive).
