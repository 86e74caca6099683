# A review of queues, budgets and scheduling

**Decision.** Only a cluster's sole topic may fill the disks, and a connection's close does not wait for memory.
Two findings stay open, and are listed under [promise 9](../docs/guarantees.md#9-contained): a principal with no quota can stop a larger topic
by filling the disks, and false delay reports can make a quiet log look overloaded. None of the four loses or reorders a message.

The reviewer wrote none of this code. Each finding has a test that failed on the unchanged product, beside a control that passed.
The reviewer also made the two fixes, and nobody else has checked them.

## Fixed

### 1. A topic with a log to itself stopped the topics of other logs

- **Trigger.** An owned topic is the only one with lanes in its log, and writes until it is refused. One lane with splitting off is enough, if some log is empty.
- **Effect.** It took all the free space. Another topic, in another log on the same three nodes, saved 0 of 50 sends in 5 s. When the two shared a log, it saved all 50.
- **Cause.** `TopicQuotas.shareOfDisk` exempted the only topic of a *log*, but logs share their nodes' disks.
- **Fix.** It exempts only the sole topic of the *cluster*. So a topic that is alone in its log now stops at eight times the free space, like any other. `SharedDiskTest`.

### 2. A close waited for the memory that it would have freed

- **Trigger.** A principal's unanswered calls reach its limit in the memory budget. A session is charged for those until it closes, and a call that is pending when a term ends may never be answered.
- **Effect.** Its connections' closes are never reported, so the charge stays. That node serves the principal nothing more until it restarts, or other principals free enough to raise the limit.
- **Cause.** The close was an event in `PrincipalQueues`, which serves a principal only while it has room.
- **Fix.** When a principal has no room, its closes overtake its requests. The closed connections' unread requests are dropped unanswered, as `ReadGate` already drops them. `CloseWithoutMemoryTest`.
- **How likely.** Not very. The test uses real sockets, but its listener makes the charge: we did not get a broker into this state. Reads and the controller's calls are always answered,
  and the calls that can be lost cost 4 KiB each. So it takes about 22,000 of them at the default budget, or fewer if other principals hold most of it.

## Open

Their tests are in `trials/review-scheduling/`.

### 3. Whoever fills the disks, the largest topic is refused first

- **Trigger.** `payments` holds 60% of the usable space, and has stopped growing. Another topic, with no quota, writes until it is refused.
- **Effect.** `payments` saves 0 of 50 sends in 5 s. It saves all 50 if the other topic writes only 10% of the space. `LargerTopicTest` fails both before and after the first fix.
- **Cause.** A topic may hold eight times the free space. The writer lowers that threshold for everyone, and it passes the larger topic's size before the writer's own.
  Dynamic thresholds assume that the longest queue is the culprit and soon drains. A topic that holds a day of retention is neither.
- **How likely.** It needs only a careless neighbour and time. A `stored-bytes` quota on the neighbour prevents it. A fix needs a reservation for each topic, or a limit on growth and not on size.

### 4. False delay reports make a quiet log look overloaded

- **Trigger.** A principal sends 80 messages a second to its own topic, and reports a delay of 255 ms with each. The log's other topic has 10 a second, and every commit takes 2 ms.
- **Effect.** `LogDelay.wasBehindLately` is true in 600 periods of 600. With 100 honest messages a second it is true in none. `FalseDelayReportsTest`.
  By reading, `MoveAdmission` then offers no capacity, so the log declines other topics' moves, and looks full when their splits are placed. We did not measure what that costs a sale.
- **Cause.** The log's delay is the least among the topics that ended a period, and a topic needs eight saves to end one. In between, the false report is the only one.
- **How likely.** It takes a modified client. In a large cluster, many topics are this quiet in any one log.

## Suspected, with no test

- `SealPlanner.shedIfOverloaded` sheds nothing while any lane of the log is being sealed, and a shed lowers the whole log's estimated capacity as soon as it is planned. One topic's false reports may cause both.
- The log's queueing delay is the least of its topics'. A topic that reports none may keep `ReadWindow` from yielding to the others' producers. Commit delays still count.
- `ReadWindow` decides whether to limit its rate only when reads start from rest. A group that joins during a long backlog is protected by the limit on concurrent reads alone.

## What held

These were read, and not attacked with new tests.

- **Commands that overtake appends.** Each verdict is decided as its entry is applied, so an overtaken append is refused as `ENDED` or `FROZEN`, which is true. After a thaw, its successor is `OUT_OF_ORDER`.
  Named producers' marks are exported only after the seal or freeze has committed. Commands keep their own order, so an import still precedes its open.
- **`FairQueue`.** One principal's appends to one lane stay in order, also as they move into the backlog. The quantum is positive for as many queues as 24 MiB can hold.
  Appends could starve only behind 1 MiB of commands in every entry. A term's end says "unknown" only of the entry in flight.
- **Charges.** Those of held appends, redirects, leader lookups, relay streams and the controller's requests are each released on a timer, a disconnect or a term's end, none of which needs room.
- **`ReadGate`.** A paused socket that its peer closes loses only requests that were never answered. Frames behind a hello are charged to their principal, and not to the anonymous one.
- **`TopicQuotas.limitState`.** A limit that falls below zero refuses only new rows of that topic.
- **`Scheduler`.** Every slice is offered again at each tick, so a missed wake-up costs one tick. `PageAdmission` evicts only a slice that is in no call.
- **`Frontier`.** Idle deliveries are checked in every round, and unattended ones at every tick.
- **`ReadWindow`.** Reads for a slice that is nearly live are not paced, and add nothing to the others' wait.
- **`ageMillis`.** A negative age counts as zero, a huge one is left out of the meter's steps, and neither touches another lane. Saves are metered whatever the age.

## Not reached

TLS records and half-closes on real paused sockets; the gateways' charges; named producers' ordering across the lanes of one backlog; `Retries`, and eviction with many poison messages at once;
the parent gate's messages to dormant deliveries; and one backlog's share of the reads beside hundreds of another principal's.
