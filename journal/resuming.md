# A restart that counts as a pause

**This is built, and is not in the product:** it [loses messages](#why-it-is-not-in-the-product) that waiting keeps. [memo.patch](trials/memo/memo.patch) holds its code, tests and models, and applies to the commit that last changed it.
The `resume.pml` that is in the tree models an earlier design, which needs no witness.

## The problem
A restarted replica A cannot tell that its disk is an old copy, so it waits for both of its peers. While C is down it waits for an operator ([restart-beside-an-outage](bugs/restart-beside-an-outage.md)).
A paused process goes on safely, because its memory shows that its disk is current. So that memory is kept in a **memo**: a small file in `/dev/shm`, which outlives the process and is in no disk snapshot.

The condition was that it lose no message that waiting keeps. Two faults make that hard. A volume may move to another machine and be vouched for, while its memo stays behind. And a snapshot of a stopped virtual machine copies the memo too.

## The rules
Without any one of these, Spin loses a committed entry (the patch's `resume.pml`; the last is in its `pledge.pml`).

| rule | the loss without it |
| --- | --- |
| A writes its disk, then its memo, and only then sends | It acknowledges, crashes, and resumes on a snapshot from before the entry |
| It keeps no memo until it has caught up with its floor | It joins on an old disk, restarts, and resumes with no floor |
| It has a memo only while its disk names one peer, B, as its **partner**, and it resumes only with that one | One copy goes on with B, and another with C |
| To resume, it takes a new epoch, which B records first | A memo that returns is used again |
| The partner is one *process* of B's | One copy of A resumes with B, and another with a copy of B |
| A vouch for that disk needs the partner too | The moved volume goes on with C, and the old machine with B |
| A vouch that waits for the partner lapses when that ends | The partner has cleared the old machine meanwhile, and the vouch is no longer true |
| Until that process has ended, A counts no other process of B's as a witness | A rejoins with B's replacement and C. Its snapshot resumes with the old B |
| Nor does A testify to one | B's replacement joins on that testimony, with the same result |
| B keeps its bond against A while the controller has a rival of the epoch that B recorded | One copy joins on B's pledge, and another with B as its partner |

The memo has the file `epochs` as it must be on the disk, the term, and the last synced entry. It is used only while the voters are the same three, so a withheld promotion never resumes.
Spin found no harm without that check, within one change of voters. A resumed replica also takes B's last entry as its floor, which the model does without.

**A process has ended** if B's next one holds a lock that it held: the data folder's in the same boot, or one in `/dev/shm`, which outlasts a wiped disk. It has also ended if it said so on its disk as it stopped,
if an operator passes `--stopped`, or if a later process of B's has joined. A power cut leaves no proof, which is the price: if B loses its power while A is down, the log needs a vouch even once all three are back.

A copy of a *running* machine, memory and all, goes unnoticed, as it did before.

## Why it is not in the product
A second reader, a model, attacked it on real processes with [attacks.py](trials/memo/test/attacks.py).

| case | what happens | in the patch |
| --- | --- | --- |
| `twocopies` | C is cut off, and A is stopped. Beside C, A is replaced by an empty disk, and B by an exact copy, while the original B runs on. The old A starts beside the old B, and resumes. 120 acknowledged messages were lost, and waiting kept them all | **open** |
| `putback` | A's folder and its memos are copied while it runs, and put back after it has worked with C. 120 were lost | A memo names its own inode, and goes when C is heard |
| `emptyvouch` | A vouch for B's empty replacement passed for proof that B had ended. 120 were lost | No vouch proves that |
| `stale cut` | A vouch for the moved volume waited, B cleared the old machine, and the vouch then counted. It led without 120 | Such a vouch lapses |

The last three have tests in the patch, and gave no second quorum in one run each after their fixes. One more rule was proposed, and not built: B should tell a superseded disk so, and not that its partner has ended.

**No witness can meet the condition.** A and B must go on without C, so they act on what the two of them know. Meanwhile C may have reopened the log with an empty disk for A and a copy of B.
If that copy is from before the naming, none of those three knows of it, so no rule of theirs can hold them back. Nothing reaches A or B either.
By the same argument, a *paused* A loses those messages today. Waiting keeps them only because a restart asks more than a pause does.

So the choice is between three things.

| | a restart beside a dead node | what can lose messages |
| --- | --- | --- |
| waiting, the default | needs a vouch, unless a pledge stands | two changed disks, in some orders; a copy of a running machine |
| the memo | needs nothing after an orderly stop, or a crash 15 s into the outage | those, and two changed disks in more orders. It also brings the stops below |
| `trust-disk` | needs nothing, even after a power cut | one restored disk |

## The stops that it brings
Waiting heals the first four by itself. With the memo each needs a vouch.

| case | steps |
| --- | --- |
| in the patch's `ResumeTest` | C is out for 15 s, A and B lose power, and all three return |
| `twoout2` | C is cut off, and A is stopped. C returns, and serves with B. B loses power, and both start |
| `staggered wipe` | The nodes are stopped in turn and rebooted, and the last comes back empty |
| `restore 2 3` | A backup of nodes that were stopped in turn is restored without the last. A declared restore should clear partners |

It also fails to help in two cases that it should. A node that leads nothing keeps no memo at an orderly stop until the controller has listed C as down (`inturn`).
And the 15 s begin again for a node that has resumed, once its partner restarts.

## What it gains
Real processes, all on three cores of a busy machine, with one producer sending 100 messages at a time. The time is from the restarted node's listening until every key had been saved again.

| cluster | after SIGTERM | after SIGKILL |
| --- | --- | --- |
| three nodes, one dead | 1.2, 1.4 and 1.4 s | 1.3, 1.5 and 1.8 s |
| the same with `trust-disk`, and no memo | 0.7, 1.0 and 1.5 s | 0.9, 1.1 and 1.6 s |
| nine nodes, a zone dead; one of the controller's restarts | 2.8 s | 3.5 s |

In the simulator nine nodes take under 2 s.

## When to name a partner
The price is paid only by disks that name one. These are the first 250 seeds.

| a partner is named | seeds that need an operator | of those, for the price |
| --- | --- | --- |
| never | 35 | 0 |
| as soon as C refuses a connection, or is listed as down | 39 | 14 |
| after 3 s | not run | A fault test with an outage of 10 s needed a vouch |
| **at an orderly stop, or after 15 s** | 35 at most | 4 |

So the seeds gain nothing: their faults come within seconds of each other. The gain is beside a node that stays dead, where a power cut would need a vouch anyway.
The 15 s was chosen to be longer than that test's outage. A replica also drops a partner that stops answering.

## Other designs

| design | why not |
| --- | --- |
| Resume at once, with no witness, or with either peer | It would also cover a node that was down when C died. But to A and C, a moved volume that was vouched for beside B looks just like B's death, which is the case that must go on. No rule of theirs can help |
| Any process of B's will do, and no hold (built first) | It has no price, and both survivors may restart together. It was known to lose messages when a memo returns beside a replaced B. Spin then showed that a moved volume and a copy of B are enough |
| A memo is void once the clock has stepped | It only narrows the case: a live clone loses no time |
| A memo expires, and other starts wait that long | A suspended machine's clock stops |
| A second process marks the disk and arms the memo when the node dies | A power cut would then leave no partner named, so there need be no 15 s. But a container's end kills it too. It was not built |
| A mapped file | A kill between two stores would tear it, and a full file system would raise SIGBUS. One `pwrite` for each commit is whole, and is made only during an outage |

No part of the pledges became needless. They cover a power cut, a lost disk, and two restarts together, where a memo does not.

## The search
The model has two starts and one candidacy, with A's partner fixed: 2.9 million states. With one change of partner, by A or B, it also held (42 million, by bit state). `-DDEEP` adds B's own restarts and snapshots, and was not searched to its end.

`pledge.pml` has a cloned memo beside one pledge and a change of voters: 8.0 million.
The node's metadata and fences are not modelled. Epochs fence all that incarnations do, and a fenced node erases its memos.

**Wrong guesses.**
- That a model which holds has met the condition. It leaves out two changed disks at once, as beyond the promise, but waiting survives some of those.
- That the model was sound once it held. A mutant went uncaught, because a term has one entry and B's copy always had it. The copy may now be older.
- That a vouch stays true while it waits, and that one for B proves the end of B's earlier processes, even on an empty disk. A second reader, a model, found both. The Spin model had checked a vouch's truth as it was used.
- That a disk is current if it lacks no commit. It must also have every epoch that its twin has witnessed, or a vouch for it is false.
