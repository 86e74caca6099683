# The work that was refused in round two

CI refused round two's last stage, for one stale name in a test. That work is commit **d4f5477**. It is in the history, by a merge that took nothing from it.
It mixed fixes with new ports, clients and speed work, and nobody had reviewed it as a whole. So this round started again from c79de7e, and takes only fixes from it, one at a time.

## Its bugs

Its `journal/bugs.md` gained some forty rows. Each was read against our code, and where it had a test that could be moved, that was run here.

| its bug | here |
| --- | --- |
| Sessions of dead machines; equal messages; a readmitted disk; a full follower beside a lost one; an admin with no detour; large poisons; retired lanes; a flood through a relay; one topic on a shared disk; sales short of CPU | Known already, each with [its page](bugs) |
| An outage that spares some messages | Reproduced: [partial-outage-dead-letters](bugs/partial-outage-dead-letters.md) |
| A split in a log whose time is ahead | Reproduced: [needless-unknown-at-a-split](bugs/needless-unknown-at-a-split.md) |
| A relay that is merely slow | Reproduced: [slow-relay](bugs/slow-relay.md) |
| Many lanes out of memory | Reproduced: [many-backlogs](bugs/many-backlogs.md) |
| Small files copied at any speed; a leader that admitted into its reserve | Reproduced: [unpaced-small-files](bugs/unpaced-small-files.md), [queued-into-the-reserve](bugs/queued-into-the-reserve.md) |
| Replicas that use up the reserve between them | Not reproduced in 13 attempts, and not refuted |
| A leader whose disk another log's write has claimed | Its test passes here |
| A stale status that stopped a node; a long pause after a large read; a close that waited for memory; a leader that lacked old segments; restart tickets, named producers, gRPC and Kafka | In code that we do not have |
| A split beside hundreds of live groups; metering 12,000 idle lanes; lanes given to a broker that has just shed; capacities after a cold start; lingering of large merchants; a lossy leader in a small sale; a slice that moves back and forth | **Not yet tried here.** All are delays. They were seen in runs of many processes, or their tests depend on its rewritten load control |

## Its last failures

- **Seed 70082** is here too: [throttled-refill](bugs/throttled-refill.md).
- **Seed 84951** came from its own rule for a topic's share of a disk, which c79de7e lacks.
- **The gap that its audit found** was here too: [resume-before-the-report](bugs/resume-before-the-report.md).
