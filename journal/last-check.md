# The last check

In 38 judged runs and 4,510,794 messages, none was lost, reordered or skipped. Two wrong answers were found: one is fixed, and one is open. Only 5 runs kept every promise.

**The machine was overloaded, so the check does not show that the 5 s or the 50 ms hold.** Six timetables ran at once, which is meant for 30 cores. Simulations and other tests ran beside them, and in three samples the check had 10 or 11 cores.
The load was over 130 on 32 cores for most of the time, and reached 215. The check should be run again on a quiet machine.

| commit | timetable | promises broken | messages | writes over 5 s; the longest printed | seconds over 50 ms; and more while the machine stalled |
| --- | --- | --- | --- | --- | --- |
| 9e969975 | `grpc` | B14, B15, B16, D5, G1.11, G5.1; cut short | 359,898 | 215,046 of 300,049; 62.8 s | 67 of 67; 2 |
| 9e969975 | `mirrors` | B14 | 157,758 | 21,966 of 115,998; 20.3 s | 0 of 0; 112 |
| 9e969975 | `kafka` | B14, B16, D4, D5 | 226,663 | 87,583 of 177,820; 120.0 s | 8 of 8; 23 |
| 9e969975 | `kafka_cut` | B14 | 90,664 | 4,715 of 71,602; 13.5 s | 0 of 0; 5 |
| 9e969975 | `kafka_python` | B14 | 79,683 | 3,871 of 61,992; 13.3 s | 0 of 0; 15 |
| 9e969975 | `kafka_sale` | B14, B5 | 53,875 | 1,075 of 53,350; 6.6 s | 0 of 0; 1 |
| 9e969975 | `twelve` | B1, B14, B16, B17, B5 | 107,154 | 36,447 of 81,912; 60.0 s | 52 of 52; 68 |
| 9e969975 | `pledges` | B14, D5 | 195,968 | 66,966 of 144,617; 49.7 s | 0 of 0; 11 |
| 9e969975 | `disks` | **no verdict** | | | |
| 9e969975 | `compaction` | **no verdict** | | | |
| 9e969975 | `seals` | B14, B16, B17 | 222,259 | 48,502 of 163,855; 52.0 s | 48 of 48; 169 |
| 9e969975 | `crashes` | **no verdict** | | | |
| 9e969975 | `mounts` | B14, B16 | 75,932 | 30,530 of 58,288; 27.5 s | 4 of 4; 20 |
| 9e969975 | `mixups` | B14, B16, B4, D5 | 169,343 | 75,332 of 124,609; 29.4 s | 4 of 4; 19 |
| 9e969975 | `restores` | B14, B16 | 104,542 | 6,434 of 77,361; 18.6 s | 5 of 8; 22 |
| 9e969975 | `backups` | B14, B16 | 96,786 | 15,111 of 71,828; 26.4 s | 13 of 13; 15 |
| 9e969975 | `declared` | B14 | 34,766 | 1,147 of 25,886; 5.6 s | 0 of 3; 27 |
| 9e969975 | `cuts` | B14 | 157,868 | 3,402 of 115,958; 7.4 s | 0 of 10; 92 |
| 9e969975 | `connections` | B14 | 138,659 | 5,674 of 102,226; 9.0 s | 0 of 15; 91 |
| 9e969975 | `mtu` | B14, B17 | 75,835 | 5,761 of 56,608; 16.2 s | 5 of 5; 60 |
| 9e969975 | `syn` | B14 | 40,396 | 504 of 30,350; 6.2 s | 0 of 4; 30 |
| 9e969975 | `narrow` | none | 79,482 | 0 of 58,969 | 0 of 20; 57 |
| 9e969975 | `requests` | B14, B16 | 147,950 | 16,017 of 112,893; 16.4 s | 2 of 2; 8 |
| 9e969975 | `workers` | none | 89,651 | 0 of 65,897 | 0 of 2; 3 |
| 9e969975 | `clocks` | B14 | 109,621 | 24,542 of 82,482; 26.9 s | 0 of 0; 14 |
| 9e969975 | `minority` | B14, D5 | 61,118 | 21,528 of 45,426; 33.2 s | 0 of 0; 5 |
| 9e969975 | `deletes` | B14, B16 | 169,421 | 11,111 of 134,719; 25.3 s | 10 of 13; 38 |
| 9e969975 | `letters` | B14 | 106,038 | 864 of 78,281; 8.4 s | 0 of 1; 32 |
| 9e969975 | `retries` | B14 | 129,975 | 46 of 71,413; 5.1 s | 0 of 13; 21 |
| 9e969975 | `waiting` | B14 | 84,321 | 4,710 of 53,761; 8.2 s | 0 of 3; 16 |
| 9e969975 | `calm` | none | 69,576 | 0 of 51,601 | 0 of 18; 52 |
| 9e969975 | `rejects` | B14 | 75,650 | 359 of 56,412; 8.0 s | 0 of 1; 27 |
| 9e969975 | `eras` | B14, B16 | 206,017 | 13,378 of 151,732; 9.0 s | 10 of 59; 86 |
| 9e969975 | `large` | B14 | 112,018 | 31 of 84,246; 5.8 s | 0 of 0; 77 |
| 9e969975 | `hangs` | B14 | 116,433 | 9,197 of 87,750; 24.5 s | 0 of 0; 29 |
| 9e969975 | `readmit` | B14 | 64,634 | 10,294 of 47,688; 10.4 s | 0 of 0; 10 |
| 9e969975 | `restarts` | B14, B16 | 196,459 | 60,291 of 144,764; 56.4 s | 1 of 1; 36 |
| 9e969975 | `frozen` | B14 | 135,161 | 5,034 of 107,936; 18.7 s | 0 of 0; 53 |
| 9e969975 | `cloned` | none | 29,869 | 0 of 22,067 | 0 of 0; 5 |
| 9e969975 | `superseded` | none | 29,004 | 0 of 21,293 | 0 of 2; 3 |
| dadb37b2 | `archives` | B14 | 110,347 | 9,209 of 82,794; 22.1 s | 0 of 7; 91 |

A run with no verdict reached the limit of 600 s before its record was judged.

**These had not ended when this page was written:** `moves`, `stragglers`, `alters`, `replaced`, `exports`, `archives`, `zones`, `members`, `operated`, `named`, `tls`, `turns`, `media`, `tight`, `mirrors` on `dadb37b2`.

## What was broken

| promise | runs | what it was |
| --- | ---: | --- |
| G1.11 | 1 | **A wrong answer, now fixed:** [no-log-time-through-grpc](bugs/no-log-time-through-grpc.md). In that record, no time that a Java worker got went back within a lane |
| D4 | 1 | **A wrong answer, open:** [kafka-delivery-timeout-repeats](bugs/kafka-delivery-timeout-repeats.md), 116 second copies |
| G5.1, B15 | 1 | The check's own failure. A Python send reached its deadline of 60 s, and that ended the process of all the producers. Each of the 31 messages that was stored after "not written" had a later resend in flight. The 959 under B15 were never resent again |
| B14 | 33 | 816,677 writes of 3,396,433 waited over 5 s: [short-of-cpu](bugs/short-of-cpu.md) |
| D5 | 5 | Answers came over 2 s after their deadlines, or in `grpc` never. The same page has them |
| B16, B17 | 13 | 229 seconds of 383 missed 50 ms, and 1,445 more did while the machine stalled. The same page |
| B1, B4, B5 | 3 | A flood was not split in time, or lanes had not merged back within the limit. The same page |

## `grpc`: the machine, or the product?

| commit | cores, all shared | longest wait | writes over 5 s | also broken |
| --- | --- | ---: | --- | --- |
| soon after 0dc5ad00 | 3 | 29.9 s | 65,335 | B16, B1 |
| 14b609b5 | 5 | 8.9 s | 5,169 of 181,219 | none |
| 46dc4f5d | 5 | 8.2 s | 1,721 of 147,627 | none |

Its four more producers raise a storm to about 5,000 messages a second, for five groups. In the two records that were followed, the longest waits began in sales, with the cores over 90% busy for most of the time, and Java's producers waited too.
The older commit fails alike, and [fe41a500 passed](check-new-data-path.md). So it seems to be a lack of CPU, but no run on quiet cores has confirmed that.

## Chaos

`./braid bench chaos --minutes 15 --seed 80551` ran on f3377538, on ten shared cores. It was **safe, and not timely**: 83 faults, 73 seals, and 2,857,555 messages acknowledged of 2,857,561.
The longest wait was 15.9 s. The write that the report names met [merge-spreads-an-outage](bugs/merge-spreads-an-outage.md). Other keys' p99 was 35 ms in a typical second, and over 50 ms in 268 seconds.

## The README and the runbooks

| what | commit | result |
| --- | --- | --- |
| `./braid demo`, in a clean clone with an empty Maven repository | 14b609b5 | It built in 97 s, and ended with 0 in 96 s. It was safe, and missed 50 ms on five shared cores |
| The five commands from `cluster up` to `cluster down`, in that clone | 14b609b5 | All worked. They need a second build, which failed at first because it was given no network |
| The README's Java, and that of 5e4459dc | e3d27ded | Both compiled unchanged on Java 17 against the shaded client, and got a message |
| Folders of c79de7e, 5e4459dc and d196642b (`OldFoldersIT`) | e3d27ded | All opened whole |
| The 17 procedures of `runbook.sh`, under load | 14b609b5 | All held, and no page needed a change. Five are new: `forget`, `upgrade`, `copy`, `mounts` and `rollback` |
| `runbook.sh` for a rolling upgrade from 46dc4f5d, with one node going back | 14b609b5 | It held. A few frames that nodes send after a rollback or a stall have changed since, and this run did not set out to use them |

`mvn verify`, the README's benchmark, systemd and the migration from 6f46935 were not run here. [The changes to fault tests](test-changes.md#a-second-reading-from-46dc4f5d) were read too.
