# Commands that are late, misdirected or answered by a deposed leader

Testers (models) made a delete without `--force` drop unread messages in three ways. Each time the command line judged reports, and then deleted.

## The guarded delete

Only the last option was built. None was timed.

| option | verdict |
| --- | --- |
| Better reports | A message can still come between the report and the delete |
| Each log holds writes for a fixed time | The controller's commit can be later than any such time |
| Fence the topic, as a mirror does | That fails live producers, and a command that dies leaves it shut |
| The controller marks the topic as closing, asks every log, and deletes or reopens | Chosen (`GuardedDeletes`, `UnreadCheck`) |

The logs are first asked while the topic is open, so most refusals hold up no write. Every log is asked, since any may hold a child that the directory lacks.

It is a two-phase commit, and blocks as one does: if the controller is lost while a topic is closing, that topic's writes wait for it. A log that reopened by itself could acknowledge a message that a committed delete then drops.

A group's delete at first closed the topic too. That bought nothing, since the waiting message was then saved and never read by the group, and it [stopped live producers](bugs/closing-topic-stays-shut.md).

Format 4 cannot record a closing topic, so there the delete is refused.

## Tickets on lanes

A count of parkings would mend only a release, and needs a format. A ticket covers every lane command, and needs none. At first each command voided all outstanding tickets of its topic. Forty splits at once then kept asking again, and `GreedyOwnerTest` failed. Now they run in the order of their tickets. At first they recorded no outcome, which [brought back an old bug](bugs/done-skip-is-refused.md).

## Changes of leader

Nodes hand logs over whenever their machine is crowded, so any command may meet a log with no leader, or a new one. Tests met both, and operators would too.

**Reports** failed at once without the controller, because always waiting would cost seconds in every real outage. But a snapshot can tell the two apart: if most of a log's voters answer as followers, an election is under way.
Only then does a command wait, for up to its `--timeout` (`Snapshot.awaitWhole`). That covers skips, releases and guarded deletes, which read reports first. Health and `can-stop` wait 3 s at most, since a log that stays leaderless is their answer.
The cost is that a report takes its whole timeout when nodes answer the client and cannot reach each other.

**Seals by hand** were refused by the next leader, as "may have been carried out", and a merge then stopped after one of its moves.

| option | verdict |
| --- | --- |
| Commit the ticket with the seal | Exact, but it needs a format |
| The leader answers "done" if the lane is sealed so | A plain second split would succeed, and an emptied lane may be retired already |
| After a refusal that is in doubt, the admin looks for the lane's children in the directory | Chosen (`SealsByHand`). A lane is sealed once, so they show the outcome |

Another's seal of just the same shape passes for one's own. The doubt stays while the controller is down. It also stays for a skip, a dead-lettering or a release: nothing that is stored tells a skip from a last attempt that succeeded.

## Every operation

Each call names its cluster once it has been welcomed (`CallTest`). Only `Inspect` goes to any cluster, and its report names its own.

| operations | beside a deposed leader | when late | test |
| --- | --- | --- | --- |
| The controller's commands | answered after a commit | ordered by the controller's tickets | `LateCommandTest` |
| `AlterTopic`, `PassStuck`, `SetDeadLetters` | also wait for the topic's logs | the same | `CurrentAnswersTest` |
| A delete with `ifRead` | each log answers after a commit | the same | `GuardedDeleteTest` |
| Skip, dead-letter, release, split, move, merge | take effect only by a commit | ordered by the leader's tickets. Between nodes, and against the controller's commands, only their life of 2 s bounds them | `ReleaseTest`, for a release |
| `LocateTimes`, `ReadLane`, `SearchLane` | wait for a commit, unless they ask only for saved messages | change nothing | `CurrentAnswersTest` |
| `InspectLanes`, `ExportNumbers` | wait for a commit | change nothing | none of its own |
| `ImportRecords`, `WriteStandby` | answered after a commit | have no ticket, and are checked as they are applied | none of its own |
| `Inspect` | a leader counts only if most voters report its term | changes nothing | `ViewsTest` |
