# A review of named producers' first form

It is of the form in which [marks travelled in the seal](named-producers.md#the-first-form-marks-travel-in-the-seal), and names classes that are gone. Its findings are why the second form exists.
The reviewer wrote none of the code, and found no way to lose, repeat or reorder a message. A later trial found two, both in the client:

- A send that waited for room was overtaken, so its replay was confirmed and dropped: 3 rows of 400. Now a send is handed over before it waits.
- An `OutOfMemoryError` in a send did not stop the producer, with the same result. Now anything that a send throws does.

## Findings

| | trigger | effect | cause | fix at the time |
| --- | --- | --- | --- | --- |
| 1 | A tenant fills topics with names in several logs, and moves their lanes to one log. Splits copy names in the same way | After 12 moves, another topic in that log admitted no new producer in the 5 s that the test waits. By the code, that lasts until the names expire, in 7 days. Nothing bounded the heap but 32 MiB for each topic | The memory budget was checked only for appends. It also left out the marks of topics with no lane left in the log | `DeduplicationBudget` counts all marks. A `Reserve` says what it brings, and open reservations count. `ImportedMarksTest` |
| 2 | A log is above a topic's ceiling on marks, and another log is not | The topic's lanes there do not split at all, though the docs said that they would within the log | Any reservation that was granted called the split off | The children stay in the log. `NamedProducerTest.aLogAboveTheCeilingStillSplitsItsLanes` |

## The seal that held another topic for 99 to 263 ms

The suspect was quadratic probing, since an export is inserted into a smaller hash table in slot order. It is not that: the cost is linear. CPU time of one thread, on a busy machine, five runs of each:

| names | export, ms | import into an empty table | import into a full one |
| --- | --- | --- | --- |
| 20,000 | 11 to 25 | 7 to 16 | 9 to 14 |
| 50,000 | 43 to 53 | 10 to 22 | 8 to 28 |
| 100,000 | 97 to 105 | 33 to 47 | 49 to 55 |

A merge across six logs does nine of these on the deciding node's loop, nearly back to back: it stages five votes, exports their union, applies that, and exports again if the child is elsewhere.
At 10 to 25 ms each that is 90 to 225 ms, and an import allocates 5 MB. That fits the sizes seen, and their absence on three nodes in one run, but it was **not confirmed on a running cluster**.

It follows that the cost grows with a merge's logs, and that a tenant at the limit on names can hold a loop for 100 ms with each move. That breaks promise 9.
The remedy is to export, stage and import a bounded number of names in each turn, which is safe since marks only grow. It needs a table that can be iterated while it changes, and was too large for this review.
