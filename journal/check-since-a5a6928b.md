# The check, since a5a6928b

A model that did not write the code ran `testing/check/run` on b27207917, and judged it against the promises and against the same run on a5a6928b.
**It played 54 of 56 timetables, and the model examined the first 31.** The rest have only the verdicts of the check itself. It says nothing of later commits. Each timetable was played once.

| | a5a6928b | b27207917 |
| --- | ---: | ---: |
| cores | 28, five timetables at a time | 20, four at a time; the machine's other 12 had other work |
| timetables | 54 | 54 |
| of those, broke a rule or did not finish | 8 | 37 |
| messages | 4,602,989 | 5,024,780 |
| deliveries | 20,381,046 | 21,778,132 |
| rules broken | B14, B16 | B14, B16, B17, J11 |

## What broke

B14 is a write's wait of at most 5 s. B16 is other keys' p99 of under 50 ms, and B17 the same in a failover; both count seconds.

| timetable | a5a6928b | b27207917 | cause |
| --- | --- | --- | --- |
| `crashes` | B14 broken 235 times; longest wait in a fault 7.8 s | B14 broken 2,101 times; B16 broken 2 times; longest wait in a fault 9.2 s | B14: known, [hasty-rolling-restart](bugs/hasty-rolling-restart.md), with stalls. B16: see below |
| `pledges` | B14 broken 3,957 times; longest wait in a fault 9.3 s | B14 broken 506 times; B16 broken 3 times; longest wait in a fault 9.2 s | B14: known, [restart-beside-an-outage](bugs/restart-beside-an-outage.md). B16: see below |
| `restarts` | B14 broken 6,223 times; longest wait in a fault 10.1 s | B14 broken 3,568 times; longest wait in a fault 12.0 s | Known, restart-beside-an-outage. **New:** 23 sends waited up to 5.1 s after two paused nodes resumed, while a hot key's backlog drained, with only 0.4 s of stalls |
| `backups` | B14 broken 1,172 times; longest wait in a fault 11.0 s | B14 broken 1,075 times; B16 broken 4 times; longest wait in a fault 13.7 s | B14: known, restart-beside-an-outage. B16: see below |
| `kafka` | B14 broken 316 times; longest wait in a fault 10.2 s | B14 broken 211 times; longest wait in a fault 3.6 s | **Probably [dead-nodes-backoff-delays-librdkafka](bugs/dead-nodes-backoff-delays-librdkafka.md), which is marked fixed.** A write waited 8.5 s with every node up and no stall, from 8 s after kcat's gateway was killed |
| `named` | held | B16 broken 4 times; longest wait in a fault 2.4 s | Undecided: see below |
| `archives` | held | B16 broken 7 times; B17 broken 2 times; longest wait in a fault 3.2 s | Undecided: see below |
| `mirrors` | held | B16 broken once; longest wait in a fault 4.3 s | Undecided; only its report was read |
| `exports` | B16 broken once | B16 broken 6 times; longest wait in a fault 2.2 s | Undecided: see below |
| `kafka_cut` | B14 broken 17 times; longest wait in a fault 5.3 s | held; longest wait in a fault 3.6 s | dead-nodes-backoff-delays-librdkafka did not show here |
| `kafka_python` | B14 broken 1,337 times; longest wait in a fault 9.9 s | held; longest wait in a fault 2.3 s | dead-nodes-backoff-delays-librdkafka did not show here |
| `letters` | held | B16 broken 4 times; longest wait in a fault 1.3 s | Undecided; only its report was read |
| `seals` | held | B17 broken 7 times; longest wait in a fault 2.1 s | Undecided; only its report was read |
| `cuts` | held | B17 broken 4 times; longest wait in a fault 3.1 s | Undecided; only its report was read |
| `mixups` | held | B14 broken 3,244 times; longest wait in a fault 8.8 s | **New.** After every node came back at another's address. Probably [slow-after-an-outage](bugs/slow-after-an-outage.md): the example had 6.7 s of stalls. Only its report was read |
| `deletes` | held | B16 broken 5 times; longest wait in a fault 3.0 s | Undecided; only its report was read |
| `retries` | held | B16 broken 2 times; longest wait in a fault 2.1 s | Undecided; only its report was read |
| `mounts` | held | B16 broken once; longest wait in a fault 3.4 s | Undecided; only its report was read |
| `replaced` | held | B16 broken 2 times; longest wait in a fault 2.1 s | Undecided; only its report was read |
| `readmit` | held | B16 broken 2 times; longest wait in a fault 2.9 s | Undecided; only its report was read |
| `archives_brief` | did not exist | B14 broken 4,209 times; B16 broken 6 times; B17 broken once; longest wait in a fault 10.6 s | B14: after every node lost its power; probably slow-after-an-outage, as the example had 4.1 s of stalls. B16, B17: undecided. Only its report was read |
| `mirrors_brief` | did not exist | B14 broken 1,930 times; B16 broken 6 times; B17 broken once; longest wait in a fault 6.8 s | B14: after every node lost its power; probably slow-after-an-outage, as the example had 10.1 s of stalls. B16, B17: undecided. Only its report was read |
| `calm` | held | B16 broken 13 times | Undecided; only its report was read |
| `clocks` | held | B16 broken 2 times; longest wait in a fault 1.7 s | Undecided; only its report was read |
| `compaction` | held | B16 broken 2 times; longest wait in a fault 4.3 s | Not examined. |
| `members` | held | B14 broken 50 times; B17 broken 8 times; longest wait in a fault 5.9 s | Not examined. |
| `stragglers` | held | B14 broken 12,929 times; longest wait in a fault 16.6 s | Not examined. |
| `requests` | held | B16 broken once; longest wait in a fault 2.2 s | Not examined. |
| `turns` | held | B16 broken 2 times; longest wait in a fault 4.2 s | Not examined. |
| `connections` | held | B17 broken 6 times; longest wait in a fault 1.2 s | Not examined. |
| `mtu` | held | B17 broken 3 times; longest wait in a fault 1.8 s | Not examined. |
| `syn` | held | B17 broken 2 times; longest wait in a fault 3.1 s | Not examined. |
| `narrow` | held | B17 broken 4 times; longest wait in a fault 2.3 s | Not examined. |
| `zones` | held | B17 broken 3 times; longest wait in a fault 3.1 s | Not examined. |
| `rejects` | held | B16 broken 3 times; longest wait in a fault 2.8 s | Not examined. |
| `eras` | held | J11 broken 47 times; longest wait in a fault 2.7 s | Not examined. |
| `large` | held | B16 broken 4 times; B17 broken 3 times; longest wait in a fault 2.1 s | Not examined. |
| `alters` | held | B16 broken once; longest wait in a fault 3.0 s | Not examined. |
| `twelve` | held | B17 broken once; longest wait in a fault 1.5 s | Not examined. |

## Verdict

**The run fails the test that nothing which held on a5a6928b may break.** There, B16 broke for one second and B17 for none. Here they broke in most timetables, B16 even in `calm`, which has no fault.

The cause of those misses is undecided. In the six records that were read, most slow sends came during a sale or just after it, often in or near moments when the cores were over 90% busy.
Some other sends were still answered within 20 ms meanwhile, so the machine had not simply stopped. Either the fixes cost more CPU, or the machine was slower.
Its load average was up to 52, though two samples found no other work of note on the check's cores. In one sample of 4 s, the hypervisor withheld 4% of those cores' time.
Running `calm` on both commits in turn would tell the two apart. There was no time for that, so the misses stand as breaks.

## What held

No rule broke in `disks`, `kafka_cut`, `kafka_python`, `workers`, `hangs`, `restores`, `declared`, `superseded`, `cloned`, `minority`, `media`, `tight`, `tls`, `waiting`, `frozen`, `moves`, `operated`.

## What was not judged

- `grpc` and `kafka_sale` need `clients/stage`, and so npm's registry, which the run's network namespace could not reach. A first start of the full run ended there, before any timetable. The other 54 were then started by name, which leaves out the test that every promise was judged.

## Added by a developer (a model)

`grpc` and `kafka_sale` were played apart, on 59021836 and on shared cores. `kafka_sale` held. `grpc` broke B14 13 times, and B16 once.
Some timetables were later [played on both commits in turn](bugs/check-misses-its-times.md#cause).
The new breaks are listed as [check-misses-its-times](bugs/check-misses-its-times.md) and [unknown-for-good-after-a-clock-jump](bugs/unknown-for-good-after-a-clock-jump.md).
