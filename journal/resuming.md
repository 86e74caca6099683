# A restart that counts as a pause

**This is a design and a model. It is not built.**

## The problem
A restarted replica cannot tell that its disk is an old copy, so it waits for both of its peers. Beside a dead node it waits for an operator ([restart-beside-an-outage](bugs/restart-beside-an-outage.md)).
A paused process goes on safely, because its memory shows that its disk is current. The idea is to keep that memory in a **memo**: a small file on a file system in memory, which outlives the process and is in no disk snapshot.

## The rules
[resume.pml](../testing/models/resume.pml) holds with these rules. Without any one of them, Spin loses a committed entry.

| rule | the loss without it |
| --- | --- |
| A replica writes its disk, then its memo, and only then sends | It acknowledges, crashes, and resumes on a snapshot from before the entry |
| It keeps no memo until it has caught up with its floor | It joins on an old disk, restarts, and resumes with no floor |
| The memo has its peers' epochs too | A witness resumes on a snapshot, and follows a leader that it had fenced |
| The memo is never copied with the disk | Two machines resume as one replica |
| **A volume that has moved may be vouched for only once its former machine has lost its memo** | See below |

A replica resumes if its disk has the memo's own epoch, no mark of loss, and at least the memo's term, last entry and peers' epochs. It resumes as a follower that has voted in its term. Any other start voids the memo.

## A vouch beside a memo
1. A's volume moves to a second machine, and an operator truthfully vouches for it. It commits an entry with B, while C is cut off.
2. The first machine gets a snapshot from the moment of the move. That matches its memo, so it resumes.
3. It elects C, which lacks the entry.

Today's rule keeps that entry, since the first machine would wait for B. **The obvious repair fails:** if a vouch takes a new epoch, only B records it, and Spin finds the same steps.
No rule of A's or C's can help. To those two, this run is the same as one in which B died and A restarted, and that is the case which must go on.

So the vouch must give way. A folder would record the machine and the boot of its last memo.
A vouch on that same machine is as today, which covers a power cut. On another machine it is refused, until the operator says that the former one has rebooted or is gone. `trust-disk` is a standing vouch, so such a node keeps no memo, and is refused in the same way.

| other ways | why not |
| --- | --- |
| A memo expires, and a vouch for a moved volume waits that long | A suspended machine's clock stops, so safety would rest on time |
| The memo names the volume's mount | A restarted container has a new mount, and a folder can be moved by copying with none |

Those two were argued, and not modelled.

A second reader tried to break the argument. It holds if A must resume beside *either* peer's death, even one that came after A stopped: the memo's quorum and the vouch's then share only A.
It does not hold if A may resume only beside an outage that it had seen. A would write its one live peer on its disk, and then in its memo, and erase them in the opposite order. A memo would resume only with that peer, and a vouch for that disk would need the same peer, whose record of epochs admits one of the two.
With no peer named, the memo waits for both and the vouch is as today. This needs no operator's word about a machine. But two nodes that fail together still need a vouch, and that is refused if the named peer has died since. It is not modelled.

## What else the builder must keep
- **A snapshot of a whole VM, with its memory, copies the memo.** If the node was stopped at the time, today's rule survives that snapshot's return, and this design does not. It is the fourth row above.
  The memo must be voided by something that such a return changes, such as the VM's generation ID. Until that is shown to work, the design must not land.
- **Changes of voters** are entries, so the memo's last entry covers them. `membership.pml` now lets any leader step down at any time, as a resumed one does, and holds.
  That step takes back a withheld promotion, without which the log can stop (`BROKEN_PROMOTION_IS_KEPT`). So the memo must name such a promotion. No one model has both a memo and a change of voters.
- **Bonds** belong in the memo, like epochs. `pledge.pml` has true vouches, which rejoin as a resumed replica would, but it has no memo.
- The node's metadata, incarnation and fences are not modelled.

## The search
CI searches two starts and one candidacy: 1.3 million states. Under hash compaction, it also held with three starts (19 million), and with two candidacies (28 million).

- The first model had the memo's write, and each testimony, as steps of their own. It outgrew 4 GB. Now a memo is written by the step that sends, and a round of testimonies is one step; `rejoin.pml` covers their interleaving.
- Three starts gave four counter-examples. One drew an epoch's random bits twice, and was the model's fault.
  In the other three, B came back on a snapshot while one of A's two machines was still in its restart check without a committed entry. Two of those had no resumption at all.
  That is two replicas on old disks at once, which is beyond the promise, so the model leaves it out.
- A memo that survives a restart check did no harm within two starts, since the new epoch fences it.
