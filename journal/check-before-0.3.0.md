# The check, before 0.3.0

A model that wrote none of the code played 22 of [the check's](../testing/check/README.md) 62 timetables, in 25 runs. **Of 3,323,572 messages, none was lost, stored twice, reordered or skipped, and no answer was false.**
It found one new way for a producer to stop, and two delays. Ten runs broke the 5 s, and every run missed the 50 ms in some second.

The first four runs were on 00677840, and the rest on fc532dbf. Six more [followed the producer's fix](#repeated-on-the-final-code).
Four ran at a time, on five cores each. The machine's other 12 cores had other work. The tester's own builds and tests shared the check's cores for about six of its 26 minutes.

## What ran

Five cores give a node no threads for its logs, so 18 runs forced them. The bold ones broke more than the 50 ms.

| logs | timetables |
| --- | --- |
| `:apart` | `disks`, `states`, **`named`**, `refills`, `compressed`, **`pledges`**, **`retries`**, `cuts`, **`mirrors`** |
| `:restless` | **`crashes`**, `seals`, **`compaction`**, `letters`, **`returns`**, `media`, `deletes`, **`moves`**, `archives` |
| by default | **`relays`**, `named` twice (**once**), **`calm`** twice, `hangs`, `exports` |

`states` and `relays` are new. They try `read --group`, the key that a split names, sends with a listener, and relays that refuse: those counted 523 refusals.
The rules for a relay to a node that is 40% full were not shown to apply. In `states`, only one line was `stuck`, and 273 were `parked`.

## What broke

| promise | run | what happened | on 0.2.0 |
| --- | --- | --- | --- |
| J11, G5.3 | `retries` | [Two producers stopped on a division by zero](bugs/producer-divides-by-zero.md). It has a fix, which no real run has confirmed | It lacks that code |
| B5 | `calm`, once in two | [late-log-takes-no-lanes-back](bugs/late-log-takes-no-lanes-back.md) | Held once, with the same rule |
| B14 | `relays` | 12.4 s: [one-reachable-node](bugs/one-reachable-node.md) | 19.2 s |
| B14 | `crashes` | 15.5 s: [hasty-rolling-restart](bugs/hasty-rolling-restart.md) | Not run; known |
| B14 | `pledges` | 8.4 s, as a node restarted beside a hung disk. It broke B14 in [earlier checks](check-since-a5a6928b.md) too | Not run |
| B14 | `named`, twice in three; `calm`, once in two | A storm's own sends waited about 6 s, twice with no fault | **Held** in two runs of `named` and one of `calm` |
| B14 | `compaction`, `returns`, `moves`, `mirrors` | 5.4 to 7.0 s. Each printed example is a hot key's send, with 1.7 to 3.5 s of stalls | Not run |
| B16 | `calm`; `named` by default | 12 seconds of 168; 18 of 42 | 10 of 65; 23 of 43 |

**Whether a hot key now waits longer than on 0.2.0 is undecided.** In the two records of `named` that were read, other keys were answered within 0.3 s while the storm's sends waited. So its key was held back, as intended, but for over 5 s.
Two of those three runs were close to the tester's own builds, and 0.2.0 had few runs. Play `named` and `calm` on both in turn, on quiet cores. It is listed under [check-misses-its-times](bugs/check-misses-its-times.md).

Two suspects were cleared. `letters` and `hangs` did not wait for ever on the new rule of health. Restless `seals` kept D5 and B1, and its longest wait in a fault was 2.8 s.

## The promises

| ID | promise | judged | broken | missed while the machine stalled |
| --- | --- | ---: | ---: | ---: |
| B1 | a flooding key is split | 49 | 0 |  |
| B2 | stale producers fetch no maps | 132 | 0 |  |
| B4 | a storm splits again | 28 | 0 |  |
| B5 | idle children merge back | 2 | 1 |  |
| B6 | every position has one owner | 3,302,694 | 0 |  |
| B7 | no acknowledgement without a majority | 2,593 | 0 |  |
| B8 | nothing saved is lost | 3,239,701 | 0 |  |
| B9 | acknowledgement order | 14,019,460 | 0 |  |
| B10 | every group gets every saved message | 10,747,978 | 0 |  |
| B11 | parents first | 8,699,853 | 0 |  |
| B12 | a duplicate has its original ID | 41,421 | 0 |  |
| B13 | a resend stores no second copy | 121,842 | 0 |  |
| B14 | a write waits at most 5 s | 2,451,033 | 10,413 |  |
| B15 | retries end; a deleted topic saves nothing | 140,014 | 0 |  |
| B16 | other keys' p99 under 50 ms (seconds) | 572 | 155 | 253 |
| B17 | the same in a failover (seconds) | 186 | 52 | 176 |
| D1 | replicas are apart | 981 | 0 |  |
| D2 | a producer's send order | 14,019,460 | 0 |  |
| D3 | one call at a time for a sub-key | 7,605,423 | 0 |  |
| D4 | the library's retries store one copy | 3,179,200 | 0 |  |
| D5 | every send is answered, with an outcome | 3,681,301 | 0 |  |
| D8 | no node ends by itself | 991 | 0 |  |
| G1.1 | a failed sync stops the node | 4 | 0 |  |
| G1.9 | no worker is stopped without cause | 378 | 0 |  |
| G1.11 | a log's time never goes back | 6,602,084 | 0 |  |
| G2.1 | nothing is stored after a failed send | 144,182 | 0 |  |
| G5.1 | 'not written' is true | 19,851 | 0 |  |
| G5.3 | producers work again after the faults | 190 | 2 |  |
| G8.1 | a deleted topic leaves the disks | 1 | 0 |  |
| G9.4 | a released message has its original ID | 8,292 | 0 |  |
| O1 | the cluster heals | 219 | 0 |  |
| O3 | documented commands succeed | 54 | 0 |  |
| O11 | a folder serves only its own node | 2 | 0 |  |
| O17 | an export gives each message, or names it | 38 | 0 |  |
| O30 | a split names its key | 23 | 0 |  |
| H1 | a read gives each message once, in order | 2 | 0 |  |
| H4 | so does the archive, whatever fails | 4 | 0 |  |
| H6 | a restore has a prefix of each sub-key | 2 | 0 |  |
| H7 | no restored group skips a message | 3 | 0 |  |
| H9 | a standby has a prefix of each sub-key | 4 | 0 |  |
| H10 | no group skips a message at the second site | 3 | 0 |  |
| H11 | a switch and back loses nothing | 3 | 0 |  |
| H14 | a standby splits by its own load | 1 | 0 |  |
| H27 | a read tells truly what a group has handled | 145,927 | 0 |  |
| A1 | an offset has one message, and one time | 14,072,120 | 0 |  |
| J1 | what is delivered was sent, unchanged | 14,068,134 | 0 |  |
| J21 | a skipped or reused number is not confirmed | 570 | 0 |  |
| J6 | no call outlasts its worker's close | 21,315 | 0 |  |
| J9 | a deleted topic's workers stop | 12 | 0 |  |
| J11 | a failure is final only with cause | 144,182 | 13,593 |  |

G1.7, G1.10, G1.12, G1.15, G9.2, O2, O8, O13, O16 and J2 were not judged. Nor was any client but Java's, nor TLS.

## Repeated on the final code

One of the code's authors then played six runs on 71ff25fb, with the same judge: `retries` with and without log threads, `restarts`, `tls:apart`, `kafka:restless` and `grpc:apart`. That makes 26 timetables in all.
Of their 716,043 messages, none was lost, stored twice or reordered, and no producer stopped. Every run missed the 50 ms in some second. Two broke the 5 s: `restarts` waited up to 11.6 s in hasty restarts, and `grpc` 6.4 s beside a frozen gateway.

## What is left

These 36 were not played. They take about 35 minutes on 20 cores.

```sh
testing/check/run \
  eras mixups:apart tight:restless stragglers members:apart backups declared:restless \
  cloned:apart large:restless workers:apart requests turns:apart mounts restores:apart announced:restless frozen:apart \
  clocks:restless operated:apart readmit:restless alters waiting rejects:apart archives_brief mirrors_brief connections:restless \
  kafka_cut kafka_sale kafka_python zones minority twelve mtu syn narrow superseded replaced
```
