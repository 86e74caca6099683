# late-relief

- Status: fixed
- Class: Delays
- Found by: `ReliefTest`, once undoing the pledge had changed its run

## How it showed

A broker was suddenly given 2.4 times what it can take, and a write waited 5.2 s, against a limit of 5 s. Eight other seeds gave 1.8 to 4.7 s.

## Cause

Only partly traced. `TopicDelay` judges a period only if sends were saved in it, so the longer a commit takes, the later it finds an overload. The moves began after 0.9 s and were sealed after 1.6 s, against 0.5 s and 0.9 s in the best seed. By then 6,500 sends were waiting. They took over 5 s to clear, and 12,000 duplicates arrived in the run.

It is not the time in which a new leader sheds nothing ([sudden-overload](sudden-overload.md)): this one had led for 6 s.

## Fix

A second cause was found in a seed that waited 6.1 s, and is fixed. The standing delay is the least of the last four periods that were judged. With slow commits those reached back to before the overload, so an overloaded log gave 4 ms as its own.
No log had under half of that, so every move was called off, and the next try came 0.8 s later. Now an overloaded log that is over 100 ms behind forgets those prompt periods. That seed waits 2.3 s, and 16 seeds gave 1.4 to 4.5 s.

The slowest of those seeds began its moves after 1.0 s, and sealed them after 1.7 s. The first run can no longer be repeated, as the traces have moved.
Two more changes were built, and not kept. Waiting longer for the takers' answers changed nothing in the seed that failed. Halving the interval for a log that is far behind, as well, gained 0.2 s of 2.8 in the one seed that was run, and would shed for shorter stalls.

`ReliefTest.lanesThatFallQuietTogether…`, with three brokers, failed on 4 seeds of 24. It showed two more causes, which are fixed:

- When a first round was called off, the circuit breaker cut the next to one lane. That counted as relief, so the rest waited 0.8 s more, and by then the takers were slow too. Now only a whole round counts. Seeds 5 and 13 shed 17 lanes of 20, not 9.
- A new leader reports no load at first, and does not know what was too much for the last. Each lent lane judged by itself that its home had room, so all 17 went back and overloaded it again. Now the lanes that leave a log together are counted together. On seeds 4 and 23, 4 and 5 go back. Several lenders still do not count each other's.

A taker's latest commit was compared with the shedder's standing delay, which lags, and which stops at 255 ms. The shedder's own large entries slowed the takers' commits to over half of that, so one seed shed one lane in 9 s.
A move now also goes by the latest delay, and at 255 ms any quicker taker will do. That test failed on 3 seeds of 24 before, on 2 or 3 with either change alone, and on none with both. For splits, the same rule split lanes where every disk was slow.

The last cause that was found: a move that its taker declined got no answer, and its log shed nothing else for the 2 s that it waited. It is now answered.
On seeds 31 to 54, on which nothing was tuned, the longest write is now 1.5 to 2.6 s. That gain was not divided between this fix and the others since.

The first cause is not gone, but leaves half of the promised 5 s. And in the case of three brokers, the overloaded leader once also gave way on 8 seeds of 24, which was not traced.

## Cost

A log that is far behind may shed after two slow periods in 400 ms, where it needed four.

## Test

`SheddingTest.slowCommitsDoNotLeave…`, `ReliefTest.aSuddenLoadOfOverTwiceWhatABrokerCanTakeIsShedInTime` and `aMoveThatIsDeclinedEndsAtOnce`.
