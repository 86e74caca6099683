# The check, after 0.3.0

A model that wrote none of the code read the changes since 437435f5, and played nine of [the check's](../testing/check/README.md) timetables on 6b2b14b6, once each. None had been played in [the last check](check-before-0.3.0.md).
**Of 1,149,704 messages, none was lost, stored twice, reordered or skipped.** One run broke the 5 s, and six the 50 ms. Two constants of `SideLoops` changed afterwards.

Two ran at a time, on four cores each, while simulations filled the rest of the machine. The tester's own build and test shared the cores of `twelve` and `announced`, and briefly of `clocks`.

| timetable | longest wait in a fault | broke |
| --- | ---: | --- |
| `zones` | 1.7 s | B17 |
| `workers:apart` | 3.9 s | |
| `operated:apart` | 2.9 s | B16 |
| `eras` | 2.6 s | B16, and B4: a lane at 98% of its limit stayed whole, [as once before](round-three.md). [No send was unknown for good](bugs/unknown-for-good-after-a-clock-jump.md) |
| `members:apart` | 3.2 s | B17 |
| `kafka_cut` | 3.3 s | B16 |
| `clocks:restless` | 4.8 s | |
| `twelve` | **12.7 s** | **B14,** beside a node that stutters, and one that loses packets |
| `announced:restless` | 3.0 s | B16 |

`twelve` had twelve nodes and a build on four cores. Both printed examples were a hot key's sends, and the machine stalled for nearly all of their waits. It has [missed so before](bugs/check-misses-its-times.md).
It was then played once more, with its four cores to itself. No promise broke, and the longest wait in a fault was 3.7 s. That run is not in the counts, and 0.3.0's earlier code was not played beside it.
It was not repeated, so **this check does not clear the new rules for slow nodes.** Play it on quiet cores, in turn with 437435f5.

## Found by reading

- **A pause stopped a sound Java worker for good.** Its call timed out as it woke, and the pause counted as its minute with no room. Three real workers of three stopped after 65 s, and one that was paused for 45 s went on. It was fixed in d63f882c, and all four then went on.
- [A mended release waits out its pauses](bugs/mended-deploy-waits-out-its-pauses.md). That is open.
- A worker with no supervisor now stays stopped after its database has hung for 90 s. That is by design, and is among the steps of an upgrade.
- The benchmark's load and workers now sleep in longer pieces. So compare CPU with an older build only under one harness.

No fault was found in these, by reading alone:

| change | why it holds |
| --- | --- |
| Renewed stamps | A note is made only while a save would still have its row, and any later save has a later time |
| A leader waits for its last follower | A worker's lease needs a confirmed round, not the leader's belief that it leads |
| Detours, full frames and lingering | Order rests on sequence numbers, whatever the path |
| Blame for crashes | It counts no attempt, so no policy dead-letters a message for it |
| Seals by hand | Success needs children with the parents and the shape that were asked for |
| Kept connections | One is kept only once its call has been answered |
| Formats | No field or tag is new. `Hung` may now name worker 0, which 437435f5 ignores. No cluster of mixed builds was run |

## The promises

| ID | promise | judged | broken | missed while the machine stalled |
| --- | --- | ---: | ---: | ---: |
| B1 | a flooding key is split | 15 | 0 |  |
| B4 | a storm splits again | 9 | 1 |  |
| B5 | idle children merge back | 2 | 0 |  |
| B6 | every position has one owner | 1,150,328 | 0 |  |
| B8 | nothing saved is lost | 1,144,876 | 0 |  |
| B9 | acknowledgement order | 5,185,908 | 0 |  |
| B10 | every group gets every saved message | 3,439,456 | 0 |  |
| B11 | parents first | 3,346,031 | 0 |  |
| B12 | a duplicate has its original ID | 18,229 | 0 |  |
| B13 | a resend stores no second copy | 32,277 | 0 |  |
| B14 | a write waits at most 5 s | 853,240 | 1,068 |  |
| B15 | retries end; a deleted topic saves nothing | 32,277 | 0 |  |
| B16 | other keys' p99 under 50 ms (seconds) | 178 | 25 | 62 |
| B17 | the same in a failover (seconds) | 47 | 8 | 59 |
| D1 | replicas are apart | 331 | 0 |  |
| D2 | a producer's send order | 5,185,908 | 0 |  |
| D3 | one call at a time for a sub-key | 2,808,377 | 0 |  |
| D4 | the library's retries store one copy | 1,117,427 | 0 |  |
| D5 | every send is answered, with an outcome | 1,216,954 | 0 |  |
| D8 | no node ends by itself | 320 | 0 |  |
| G1.9 | no worker is stopped without cause | 111 | 0 |  |
| G1.10 | a seek or a new group gets what it is owed | 134,658 | 0 |  |
| G1.11 | a log's time never goes back | 2,299,408 | 0 |  |
| G2.1 | nothing is stored after a failed send | 32,277 | 0 |  |
| G5.3 | producers work again after the faults | 64 | 0 |  |
| O1 | the cluster heals | 65 | 0 |  |
| O2 | health tells of nodes that are down | 3 | 0 |  |
| O3 | documented commands succeed | 109 | 0 |  |
| A1 | an offset has one message, and one time | 5,207,548 | 0 |  |
| J1 | what is delivered was sent, unchanged | 5,204,137 | 0 |  |
| J11 | a failure is final only with cause | 32,277 | 0 |  |

The other 29 were not judged. Among them are B7, dead letters, named producers, archives and mirrors. So no fault was played against the copier's kept connections, nor against Python or TypeScript.
