# The check, since 5e4459dc

No run lost, repeated, reordered or skipped a message. The machine's load was 80 to 170 on 32 cores, so these runs say little about 50 ms. The promises that a timetable broke are in brackets.

| commit | timetables | messages | writes over 5 s | seconds over 50 ms; and more while the machine stalled |
| --- | --- | --- | --- | --- |
| 6c6729fb | `declared` | 34,037 | 0 of 25,222 | 0 of 8; 17 |
| eb1d30ec | `restores`, `named`, `exports`, `twelve`, `waiting` | 435,024 | 0 of 317,811 | 0 of 114; 53 |
| b6388b1c | `backups` (B14, B16), `requests`, `restarts` (B14), `connections` | 467,497 | 9,572 of 347,090 | 1 of 127; 49 |
| a54b328d | `minority`, `tight` (B14), `pledges` (B14, B16), `narrow`, `eras` (B14, J11), `clocks`, `mtu` | 756,693 | 5,685 of 562,345 | 1 of 181; 167 |
| 3755f9d6 | `clocks`, `disks` (B14), `named`, `declared`, `exports`, `restores` (B14), `twelve` (B14, B16, B17, B5), `waiting`, `seals` (B17), `crashes` (B14), `requests` (B14), `twelve` (B16), `mtu` (B17), `letters`, `backups` (B14, B16), `mounts` | 1,827,940 | 71,846 of 1,355,635 | 28 of 330; 507 |

- **By a mistake, three or four timetables shared ten cores** for most runs of a54b328d, and for those of 3755f9d6 before its second `twelve`.
- **5 s.** `restarts` and `backups` miss it on 5e4459dc too, for the same faults. So starved, `crashes` had a write of 23 s after one kill. The first `twelve` on 3755f9d6 had one of 57 s, and finished merging about 10 s late. The longest were the hot key's, through relays. That is not traced, and 5e4459dc was not run on those two while so starved.
  Side by side on five cores each, `twelve` had at most 1.4 s on 3755f9d6, and 0.7 s on 5e4459dc.
- **J11.** In `eras`, 12 sends failed for good across a cold start, 2.5 minutes after the clocks were put right. On 5e4459dc, 6 did. Probably the lane's window passed the clocks' jump just while they were in doubt.
- **A budget starved a burst** on slow disks, for up to 16.6 s. 542dbd2b fixed that. The same runs found [split votes](bugs/split-votes-on-slow-disks.md).
- **Changed tests** were [read](test-changes.md) up to 98a943e4. `ReliefTest` only gained two seeds, and no existing test changed after 3755f9d6.
