# key-bookmark-meets-an-old-ancestor

- Status: fixed
- Class: Wrong answers
- Found by: a tester of fb4bf858 (a model)

## How it showed

With no fault, a key's lane is split twice, and the old lanes expire. Its lane is then merged with a sibling that has had no message, and those parents expire too.

- A `--key` bookmark that once reported a real gap, and has since caught up, failed with `the cluster has gone back`. So did every later run.
- One that had missed nothing reported offsets that had expired before its first read, and ended with 1.

## Cause

An empty lane passed on its own nearest ancestors with their whole ranges. So the merge named a grandparent at the key's positions, where the key's own lanes had hidden it.
The first bookmark had stored a guess at that lane's end as a seal, and the check for rollbacks trusted it. The second had never seen the lane.

## Fix

From format 6, an empty lane passes on only its own positions, so a lane names one ancestor for each position (`NearestAncestors`). Adjoining parts are joined, or repeated splits and merges would overflow the list.

Lanes of format 5, and bookmarks that hold a guess, need the reader too. It ignores an ancestor at positions that a parent with messages has, and replaces the guess with the true end.
If an empty generation has come and gone unseen, nothing orders the ancestors. The reader then names the doubtful offsets once, and goes on.

Ordering them by their ranges was rejected: a merge and a split at another cut can make the wider lane the later, and a real gap would pass in silence.

## Cost

Only for a merge of format 5, a key's bookmark that has seen neither it nor its parents may report a gap that is none. After a gap, such a bookmark reports a rollback of a distant ancestor as missing messages, and is not refused.

## Test

`AncestorsTest`, `RetiredLaneTest`, and [its script](../../testing/repro/standbys/key-bookmark-meets-an-old-ancestor).
