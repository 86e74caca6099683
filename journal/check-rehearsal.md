# A rehearsal of the last check

In 18 runs and 2,260,000 messages, none was lost, repeated, reordered or skipped. Every run that finished is listed; one more was stopped as it began, to free its cores.
Each had six cores, which CI also used, and at times a second run or a simulation. The load was about 40 to 130 on 32 cores, so these runs say little about 50 ms.

| commit | timetable | promises broken | messages | writes over 5 s | seconds over 50 ms; and more while the machine stalled |
| --- | --- | --- | --- | --- | --- |
| 471e143d | `archives` | none | 81,306 | 0 of 61,182 | 0 of 44; 29 |
| 471e143d | `seals` | none | 171,165 | 0 of 126,090 | 0 of 57; 111 |
| 471e143d | `crashes` | B14 | 161,874 | 2,676 of 118,933 | 0 of 58; 23 |
| 471e143d | `zones` | none | 97,463 | 0 of 71,971 | 0 of 4; 4 |
| 471e143d | `members` | none | 84,185 | 0 of 62,208 | 0 of 31; 3 |
| 471e143d | `operated` | B14, O3 | 136,529 | 565 of 100,925 | 0 of 0; 4 |
| 543e5173 | `operated` | none | 129,831 | 0 of 95,678 | 0 of 4; 0 |
| 451e5122 | `disks` | B14 | 176,823 | 17,120 of 130,476 | 0 of 5; 41 |
| 451e5122 | `named` | none | 84,300 | 0 of 67,667 | 0 of 15; 0 |
| 451e5122 | `compaction` | B14 | 195,834 | 1,928 of 150,920 | 0 of 2; 13 |
| 451e5122 | `tls` | none | 68,976 | 0 of 51,112 | 0 of 7; 14 |
| 451e5122 | `turns` | none | 68,607 | 0 of 52,019 | 0 of 24; 0 |
| 451e5122 | `media` | B14 | 133,815 | 3,404 of 98,450 | 0 of 10; 10 |
| 451e5122 | `tight` | B17 | 84,603 | 0 of 65,536 | 1 of 26; 0 |
| 451e5122 | `disks` | B14, B17 | 161,085 | 13,301 of 118,297 | 1 of 9; 12 |
| 451e5122 | `archives` | B14, B16 | 87,570 | 1,610 of 65,579 | 4 of 47; 33 |
| 451e5122, with pacing off | `disks` | B14, B17 | 167,428 | 7,946 of 123,198 | 1 of 16; 35 |
| 451e5122, with the fix below | `disks` | B14 | 168,606 | 20,030 of 124,240 | 0 of 14; 23 |

- **Stalls.** Every example of a write over 5 s that the judge printed had stalls in it, of 2.0 s or more. They did not explain them all.
- **Pacing,** which came after 543e5173, [held sales below their rate](bugs/paced-below-its-rate.md). In `disks`, faults with a write over 5 s numbered 4 and 5 with it, 1 without it, and 2 with its fix. `compaction`, `media` and `archives` were not run again.
- **What is left** in `disks` is [slow-after-an-outage](bugs/slow-after-an-outage.md).
- **`crashes`.** Writes waited up to 10.9 s in the hasty rolling restart, which stops each node before the last is ready. It broke B14 on earlier commits too.
- **`operated`.** In its first run, writes waited up to 5.7 s through repeated elections after a SIGTERM, with the demo and another run on its cores. That was not traced further. O3 was [the timetable's mistake](test-changes.md#a-second-reading-from-94f65efa).
- **50 ms.** The examples had a p99 of 52 to 77 ms, with no stall. None was traced.

## What did not run

39 timetables of 52: `mounts`, `mixups`, `restores`, `backups`, `declared`, `cuts`, `connections`, `mtu`, `syn`, `narrow`, `requests`, `workers`, `clocks`, `minority`, `deletes`, `letters`, `retries`, `waiting`, `calm`, `rejects`, `eras`, `large`, `hangs`, `readmit`, `restarts`, `frozen`, `moves`, `stragglers`, `cloned`, `superseded`, `alters`, `replaced`, `pledges`, `exports`, `twelve`, `grpc`, `kafka`, `kafka_cut`, `kafka_sale`.

Nor did 10,000 fresh seeds, or `bench chaos`. No timetable has a group that passes, a raised format or a migration.

## How long the whole check takes

Twelve runs were timed, at 100 to 286 s, and 212 in the mean. By that mean, all 52 take about three hours on five cores, 95 minutes on ten, and **35 minutes on 30 cores** with 36 GB. A build adds up to 2 minutes.
Run nothing beside it. Leave 15 minutes more for one failure: a control and a run with the fix take 5 each.

## The README

These ran in a clean clone of 543e5173, with a Maven repository that was not empty.

| command | result |
| --- | --- |
| `./braid demo` | safe, and ended with 0 in 103 s |
| the six commands of "Use it" | all worked |
| the Java of 5e4459dc's README | compiled unchanged on Java 17 against the shaded client, and got its own message |
| `./braid bench run workloads/flash-sale.yaml --target braid --seed 201` | safe, with all 7,420,409 messages delivered. On six shared cores a write waited 31 s, so it ended with 1 |
| `mvn verify` | not run |
