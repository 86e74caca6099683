# Seals, nodes and members that were lost with the controller

## The problem

The controller [takes lost changes back](lost-changes.md) from the nodes. It still refused them if a log had [lost a seal too](bugs/seal-lost-with-the-controller.md), or if it had [forgotten the nodes themselves](bugs/nodes-lost-with-the-controller.md).
Their intact logs then stopped. Each refusal rested on an argument.

| The argument | What is wrong with it |
| --- | --- |
| No directory is true of both logs | A log can be brought to the directory. And two lanes that own one key can both be listed, as parents of a merge |
| To commit the seal again reorders the key | The log that went back had already delivered its new messages. The refusal kept that harm, and added a loss. If it has taken nothing, the order is whole |
| Forgotten nodes look like nodes that a restore missed, and to follow those was a loss | That loss came from taking their directory in place of the controller's. A merge deletes nothing. A restore that is meant is declared. And promise 1 is owed only to a log's majority, which one missed node never is |
| To set a replica aside hides a loss | Only because health did not name it |

## What was built

| What was lost | Rule | Class |
| --- | --- | --- |
| A seal or a birth, in its own log | The leader commits what the directory lists | `LineageRepair` |
| The same, and the log has sealed in another way, or given the ID again | Leaders report the lanes that the directory would never hear of. Where open lanes overlap or leave a gap, the controller merges all of that starting lane into a new one | `Strays`, `LineageMerge` |
| Added nodes | Their directory is merged once a majority of one of their logs has offered | `Offers`, `LostChanges` |
| IDs that only those nodes know | The first ID after a restart skips 4,096 to 20,479. If both sides gave IDs, no delete of either side is carried over | `Decisions`, `CatalogMerge` |
| A minority of a log's members | That replica is set aside. Its log has lost two disks | `ReplicaFolders` |
| A majority of them | The old copies are set aside, if their leader says that they have saved nothing. A new term keeps the two groups apart | `MetadataMerge` |
| The messages of a replica that was set aside | Its node searches each lane for where the histories part, and copies the rest into a new lane. The log remembers how far it has got | `HistoryCopier`, `CopiedLanes` |

[lineage.pml](../testing/models/lineage.pml) fails without any one of the rules for lanes.

## Options

| Option | Why not |
| --- | --- |
| No restarted log serves until every log has reported | Every write would wait for the controller and for dead nodes, and forgotten nodes cannot be waited for |
| Seal the intact log's lanes towards the controller's, with no new lane | Those would not wait for them, so a stale producer could be reordered after the repair too |
| The later members always win | A restore that is not declared would lose what it had acknowledged since |
| Always copy, and never let the later members win | A log that has lost nothing would deliver its messages again, and after its children's |
| Leave the folder to an export | It was the first fix. `produce` gives new IDs, so a ledger could not tell what it had handled |

## What is left

[Producers of lost lanes](bugs/client-of-a-lost-history.md) were fixed later. Each of these has a page and a marked test.

- [two-clusters-after-a-rollback](bugs/two-clusters-after-a-rollback.md): retired nodes serve, unless [the controller's dial](retired-controller.md) comes first.
- [copied-history-repeats](bugs/copied-history-repeats.md): some replays and retries are stored in both histories.
- [refused-after-a-rollback](bugs/refused-after-a-rollback.md): one forgotten node that has no log's majority stops, and its copies must be exported.

## Wrong guesses

- An introduction from before the histories parted was thought harmless. One replica then followed the leaders of both, and one of those crashed. Nodes now introduce themselves again after the controller's restart.
- Each lost birth was thought to be in some directory. The model showed one that no node had saved, whose lane waited for good. An unlisted lane now asks its parents' logs.
- A node counted as having run in the controller's history once it was answered. It could still take the lost directory from a peer, and then stopped for good.
- A node offers only while it has no controller. But the lost history may elect one just after the merge, and there were two clusters. The controller now sends the merge to the nodes that it has not heard. On other seeds that election came first, so it also invites any node of another history that dials one of its own.
