# A hole in the log: power cut, or damage?

**The problem.** Entries share syncs, and a power cut may keep a later write and lose an earlier one. Damage leaves the same hole. The verdict matters
only when another replica is gone: an operator may vouch for a torn disk, and not for a damaged one. `Recovery` called it damage if a later entry said that the missing one
was *committed*. But any two disks commit, so a slow third holds such entries unsynced. In seed 75009 that stopped a log for ever, though two of its disks had survived.

| Option | Cost | What it misses |
| --- | --- | --- |
| Write no entry until the last is synced | A slow disk shares no syncs, and never catches up | Nothing |
| Each replica notes its syncs in a file | A second fsync; or a lazy write, a timer, and a note that can itself be torn | If lazy, all that was synced since the note: entries that commits depended on |
| Each entry names the voters that had synced its commit index | 12 bytes an entry | All damage on a disk that is always one entry late. Built first; it fails `aHoleInWhatASlowDiskHadSyncedIsDamage` |
| **Each entry says how far each voter had synced** (`Commit`) | 24 bytes an entry | See below |

The leader already knows how far each voter has synced, so its entries carry the note for all three. That takes no write, sync or timer, segments stay the same on every replica, and a lone
replica needs no rule of its own. The figure stops at the commit index: a voter may cut off an uncommitted entry, and be sent it again in one batch with its successor.

**What it gives up.** A hole goes unnoticed if the leader had not heard of that sync when it wrote the last entry on that disk. Suppose an acknowledged entry is only on this disk and on one that is gone.
Its commit needed this disk, so its leader's next entry says so, and the hole is noticed. That leaves **one** entry at risk: the last on the disk, not counting new leaders' first entries.
The old rule missed damage to the last entry too. The new one also misses it in the few before that, if the disk was behind, and the last entry is then cut off with them.
To lose it takes damage, a second replica gone, and an operator's word.

**Seen.** 6,000 seeds of the log alone, counting those in which a hole was called damage:

| In seeds with | Old rule | New rule |
| --- | ---: | ---: |
| no disk damaged, wiped or rolled back | 29 | **0** |
| a disk wiped or rolled back, which did lose what it had synced | 12 | 1 |
| a disk damaged | 174 | 161 |

The longer header changes every seed's story, and 75009 then passes under either rule. So we also ran it with the new figures kept outside the frames: it fails as before under the old rule, and passes under the new.
`PowerCutTest` is its script. The format on disk is now 2; a folder of format 1 is taken for a damaged one, and is not served.

## No command revives a log from one copy

If one replica is gone and a second is really damaged, the log stays stopped. We tried the smallest remedy, letting an operator vouch for the damaged disk too
([the patch](trials/revive/revive.patch)), on nine simulated nodes:

| The good copy had missed | After the revival |
| --- | --- |
| nothing | All was well |
| one message | The **next** message was acknowledged and never delivered: it took the lost one's offset, which the worker had passed |
| one split | The sealed lane was open again, beside its children. Promise 7 was broken |

Nobody can tell which case it is, since only the lost disks knew. So a warning that old messages may be lost would be untrue: new ones are lost too. Workers, producers, other logs and the controller all remember what
the log has forgotten. And the replica that was given up may come back, with other entries at the same indexes.

A safe command must not resume the log. It would end each of its lanes, open fresh ones over exactly the ranges that no other log owns, and bar the old replicas for good; the controller's log needs
another scheme again. That is a new protocol, with a model of its own, and we have not built it. [An export](export.md) carries the messages to a new cluster instead.
