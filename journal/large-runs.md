# Making a large run cheap

## The problem

A run on 450 machines of 4 cores costs 30 core-hours a minute. The run of 5e4459dc collapsed, and its reread showed no progress for 140 s. It was stopped, so its history was never checked. Nothing said which frames made its 7.1 packets a message.

## What was done, and what each part saves

| change | before | now |
| --- | --- | --- |
| A signal stops a run, which then judges its history | no verdict | a report in 2 to 6 s, for 20,000 to 60,000 messages, with every broker frozen too |
| A run stops itself 180 s after its load | up to 120 s of drain and 1,800 s of reread | 180 s |
| A share that fails tells the others | each waited 180 s | The whole test, from the nodes' start, takes 17 s |
| Each host parses the workload first | broker hosts waited for a runner that had ended | an error in 1 s |
| The runner posts the times and the faults | d4f5477's script read them from the YAML with `sed`, and only kills | `kill`, `pause` and `wipe`, however they are written |
| Nodes count frames by kind | | two hash lookups a frame, and no allocation. The time was not measured |

All of this ran on one machine, with three or four broker hosts and two load hosts on loopback addresses, with and without TLS. It has not run on separate machines. Packing a kit with 300 certificates takes 12 s.

## Decisions

- **A stopped run is never safe.** Without the reread, a message that is lost after its delivery goes unseen. The report says how many were not reread.
- **A wait that the stop cuts short counts until the stop.** To leave it out would flatter a collapse. To call it infinite, as for a failed send, would spoil the last second of a healthy run.
- **The longest write has a second figure, with the warm-up.** d4f5477's worst wait, 5.2 s, was in its cold start, and its report said 2.1 s.

## What failed

- Ctrl-C reaches a whole process group, so the generators would have died with their histories. They now ignore it, and end when the runner's pipe closes.
- A generator could send once more after it had aborted its producers, and the history then lacked a message. `SpreadTest` found that.
- The first version looked at the cluster once more after the signal. With frozen brokers that took 4 s, in which the producers went on.

## A thousand simulated brokers

[The tables](scale-figures.md#in-the-simulation) are of the code just before 624a8fb1, from before the budgets on seals and probes. With a worker for each broker, 6.4 GB were live once the workers had joined:

| objects | count | the product |
| --- | --- | --- |
| `LaneInfo` | 6.7 million | nodes × lanes |
| `LogInfo` | 1.0 million | nodes × logs |
| `Links.Peer` | 2.0 million | clients × nodes |
| `Leaders.Guess` | 1.0 million | producers × logs |
| `Session`, `Link` and `Member`, each | 1.0 million | workers × nodes |

The run then filled its 9 GB while the lost zone's replicas were replaced. Its counts of bytes were read from the process before it was ended.

A second run, of later code and with 30 workers, finished. In it a lost zone's writes took 1,691 ms at both 300 and 1,000 brokers, against 1,041 in the first. The cause has not been looked for.

A product that bytes do not show: at every update, each node's `Replicas.onDirectoryChanged` walks all of the cluster's logs. Two of four stack samples in that last step were there.

Slices also settle more slowly than when this was last measured. At 300 brokers, 42 moved for each 100 lanes between a group's fifth and eighth seconds, against 2.7. The cause has not been looked for.
