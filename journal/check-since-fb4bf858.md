# The check, since fb4bf858

A tester who wrote none of the code, a model, tried this round's new mechanisms on real processes. **It had three cores, which its own builds and other runs often filled.** So these runs judge safety, and say little about time.

## What broke

All three were found by reading, and then shown by a script. No run under faults found a loss, a second copy or a reordering.

| bug | what happened |
| --- | --- |
| [commit-behind-a-seek-is-skipped](bugs/commit-behind-a-seek-is-skipped.md) | Workers that took over a Kafka group skipped 80 messages of 90 |
| `commit-after-members-holds-one-partition` | 44 of 100 messages expired, which a Kafka group had yet to read. The tester has not run its fix |
| [announcement-ends-by-the-logs-clock](bugs/announcement-ends-by-the-logs-clock.md) | Once the clocks had been ahead, `key split` held nothing, and said that it did |

## What held


"Moving" is [a build whose sockets move between threads all the time](trials/fronts/always-moving.patch). "Restless" is `-Dbraid.logs=restless`, which does the same to logs. A timetable is one of [the check's](../testing/check/README.md), and is judged by all its rules of safety (B6 to B13, D2 to D4, and others).

| what is promised | run | build | messages | longest wait in a fault, s |
| --- | --- | --- | ---: | ---: |
| A replica counts only once it is whole (B8, D10) | `refills`: six wipes, each with a second fault | moving | 192,002 | 27 |
| Moves lose nothing if a node returns, or the controller leaves a zone | `returns`, in its first form | moving | 314,320 | 11 |
| `key split` ends with 0 only once the key is spread. That holds until its release, and the lanes then merge | `announced`: eight faults at seals | moving | 165,377 | 2.9 |
| Fronts lose and reorder no frame | `tls`, `named`, `connections`, `retries` | moving | 571,726 | 20 |
| The same with the relays' new windows | `retries` | moving | 135,866 | 4.4 |
| Compressed segments outlast power cuts, damage and wipes. An export gives or names each message (B8, O17) | `compressed` | as it is | 230,467 | 14 |
| Logs on their own threads keep every promise | `seals`, of which three faults ran | restless | 158,936 | 43 |
| Each offset has one message, readers skip none, an answered commit stays, and no offset or end is old (H23) | `gateways/readers_under_faults.py`: 12 faults of nodes, and 12 of readers | as it is | 57,570 | |
| The same for members, and none commits after its successor (H24, H25) | that, with `MEMBERS=1` | as it is | 71,445 | |
| One call's outputs are stored once, and in order (J27) | `record/forwarding_under_faults.py`: 8 faults of nodes, 8 of workers, and 16 seals; and again on c80154fb, with 78 | restless | 50,550; 37,380 | |

**Most timetables ended with 1,** since writes waited over 5 s (B14), or other keys over 50 ms (B16, B17). In each printed example of B14, the machine's stalls covered nearly all of the wait. These times must be judged again on five quiet cores.

`seals` was the worst. It shared its cores with two other clusters and a build, and they were over 90% busy throughout its third fault. Its logs kept electing, the cluster did not heal within 60 s (O1), 295 sends broke D5, and one sale was not split (B1). It healed later, with nothing lost.
That looks like [short-of-cpu](bugs/short-of-cpu.md), but no control was run without restless logs. On eight cores, restless, `crashes` healed after each of its 12 faults. It ran out of time before its record was judged.
So did `named`, restless, on three cores that it shared. For three minutes nearly all its merges and moves were begun again and again, and not sealed.

The forwarding script gave no verdict twice before. Once its judge misread a summary line. Once it wanted a worker to live that had begun while every node was down, and had given up its start. It now exempts that one worker, and nobody has given that a second reading.

## Leads

- In `returns`, the copies ended too soon for a move to be called off. The timetable now wakes each node within 0.6 s of its move's start. That form has not been run.
- Forwarding was not tried with rights, quotas, mirrors, rollbacks, seeks or dead letters. After a seek, a parent's log may store new outputs before a stuck child's log has stored its earlier ones, though the manual says "after". That is from reading.
- Members were only librdkafka 2.0.2's, with the classic protocol.
- Health now fails while children wait for a stuck message. The timetables `letters` and `hangs` wait for health beside such messages, and have not been run since.
- `key split` would end with 0 if its topic were deleted while it waited, since `AnnouncementDecisions.unmet` then finds no lane that is too wide.
- A cluster that is raised to format 6 compresses all its old segments at once. No refill was tried beside that on real nodes.
