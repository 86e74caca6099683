# replay-crawls-after-a-merge

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)
- Summary: In a named producer's replay of 245,000 rows after a merge, some waited 7 s on crowded cores

## How it showed

- **Class:** Delay. **Promises:** B14, as a merge causes the wait, though it has ended by then; A6.
- **Trigger:** default settings. A named producer sends a sale of 80,000 a second. A node freezes, and the producer crashes 0.7 s later. It replays from its oldest unconfirmed row once the lanes have merged back.
- **Effect:** in an idle, healthy cluster, 56,000 rows take 51 s and 14 s, and most wait over 5 s. After a smaller sale, 15,000 took 8 s.
- **Runs:** 3 of 3.
- **Control:** it replays before the merge. Of 257,000 rows, none waits over 3 s.
- **Cause:** a merged lane has its parents' uneven marks. `NamedProducers.java:63` wants the row ahead to be covered over the whole range, and a duplicate (`:50`) raises no mark. So each new row behind a duplicate is refused as out of order, and the window restarts. That is about 8 ms each time.

## Fix

In part. When an append follows a proved duplicate, the leader proposes it as following what that duplicate followed. The log's rule is unchanged, so replicas of two releases agree.

Its script still showed the bug, in one run on four shared cores of a machine whose load was about 90: of 245,580 rows, 59,230 waited over 5 s, and the longest 7.3 s. It has not been run on quiet cores.
By reading, [the search](../proving-duplicates.md) also costs a pause for each parent, since it reads only the lanes of the row that was asked for.

## Cost

None to the format. A leader keeps up to 16,384 small notes.

## Test

`ProvedDuplicatesTest.aReplayAfterAMergeTakesUnderFiveSeconds`, and [its script](../../testing/repro/writes/replay-crawls-after-a-merge.sh).
