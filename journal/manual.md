# The shape of the manual

**Problem.** The known issues took over half of the README. One page held installing, settings, monitoring and every runbook. The guarantees held the rules for restarts, full disks, seeks and dead letters, in words that nothing defined, beside the results of old runs. Nothing showed how to write a producer or a worker.

**Decision.** One job has one page, and a rule stands on the page of the job that meets it. The guarantees keep the promises and their conditions, and link to the rest. Open bugs are listed once, and the benchmark's figures are left out of that list.

| | before | after |
| --- | ---: | ---: |
| words in the README | 2,220 | 1,030 |
| words in the README and the pages that were reworked | 36,600 | 37,200 |

**The manual did not get shorter.** We had guessed that it would. But the old text was compressed more than it was repeated, so plain sentences and four new guides took back all that the cuts saved. A reader with one job now reads less.

## The operator's pages, cut by a third

They went from 20,500 words to 13,700. Three kinds of text went:

- What the product says itself: an alert's summary, an error's reason, a flag's help.
- What two pages said.
- Exact bounds and inner workings, which moved to this journal's page on each.

Checking them against `--help` found a fault in the help: `group pass --off` still described [a bug that had been fixed](bugs/pass-off-leaves-a-lane-passed.md).

## The README's counts of open bugs

| option | why not |
| --- | --- |
| Exact counts | Two fixes on different branches each change 15 to 14. Git merges that silently, and the test then fails on main |
| No counts | A reader could not tell three bugs from thirty |
| **Round counts, checked to within three, and the worst bugs by name** | Chosen |

## The programmer's and contributor's pages, for 0.3.0

They went from 32,400 words to about 16,200. Most of that was moved, and not deleted: the frames to [a generated reference](../modules/protocol/FRAMES.md), the Kafka ports' exact limits to [theirs](../modules/kafka/README.md), [the loops' thresholds](loops.md), and the figures of cost and the rare cases to this journal's pages.
The architecture's three paths were also followed through the code. Every class and method that it named existed, but these statements were false or incomplete:

- A node with six cores has loops for its logs only if it also has 512 MiB of heap, and the controller's replica never leaves the node's loop.
- Its list of other threads lacked those that write and sync the disk, the one that accepts, and those of the HTTP port and the gateways.
- A node that has just started does get a log, if a leader must go and has no better choice.
- A relaxed group reads a child before it has finished the whole parent.
- A split asks logs that are drawn at random from the quiet ones, and then places each child by its node's work.
- An entry holds about 1 MB at most, and not all that has been admitted. A backlog's pages do not come from memory.
- It had no path of a restart, and left out the package `export`.

## What following the pages found

- The path of an append left out `Leader`, which joins all its steps, and `DeliveryManager`. The path of a split did not say which commit decides it. Both now name the methods to open.
- Delivery's methods still had the names of classes that had been [renamed](house.md).
- The protocol told a worker to dial every node, and then to dial a sample. Its list of commands lacked `RaiseFormat` and `FinishRestore`.
- No page said that `max-connections` is 32,768 by default.
- The README's worker and the guide's batch worker had one group's name, so the first took all the messages when `JavaGuidesIT` ran both.
