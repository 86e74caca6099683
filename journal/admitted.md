# What the documents admitted

Each limit that the bug pages, tests, journal or manual of a5a6928b admitted, and that could be a loss, a wrong answer or a hole. The verdicts are model-labelled.

| name | area | verdict | evidence |
| --- | --- | --- | --- |
| forged-name-loses-messages | producers | fixed | [forged-id](bugs/forged-id.md), which is left as a stop |
| presumed-duplicate-is-not-stored | producers | fixed | [Its page](bugs/presumed-duplicate-is-not-stored.md) |
| newer-row-first-after-a-promotion | producers | fixed, for its false "not written" | `ProvedDuplicatesTest.aCopiedRowIsFoundBehindLowerNumbers`: a copied row is a duplicate, and an uncopied one a true conflict, which can be sent under a higher number |
| kafka-renumbers-as-in-kafka | Kafka port | fixed | [kafka-delivery-timeout-repeats](bugs/kafka-delivery-timeout-repeats.md) |
| deposed-leader-writes-no-audit-line | limits | fixed | [Its page](bugs/deposed-leader-writes-no-audit-line.md) |
| jvm-crash-in-append-entry | limits | fixed | [Its page](bugs/jvm-crash-in-append-entry.md) |
| heap-beyond-the-budget | limits | fixed for the indexes of inherited replicas | `SmallMessagesTest.itClosesSoonerOnNodesThatHaveInheritedReplicas`. In one run of `FloodsIT`, no kind of request ended a node of 128 MiB. Inherited or uneven lanes, and crowds of connections, were not tried |
| upgrade-on-a-full-disk | limits | not shown | One node of a5a6928b was stopped, and its disk filled to the last byte. The new release then waited for room, as the old one did. Restarted with room, it raised its format, and had its message |
| revoked-while-idle | producers | fixed | [Its page](bugs/revoked-while-idle.md) |
| parked-before-the-archive | copies | fixed | [its page](bugs/parked-before-the-archive.md) |
| archive-cut-short-unseen | copies | fixed | [its page](bugs/archive-cut-short-unseen.md) |
| bookmark-passes-dropped-lines | copies | fixed | [its page](bugs/bookmark-passes-dropped-lines.md) |
| frozen-copier-repeats | copies | fixed | [its page](bugs/frozen-copier-repeats.md) |
| promotion-skips-expired, standby-drops-what-a-group-is-owed | copies | fixed | [its page](bugs/promotion-skips-expired.md) |
| copies-are-asynchronous, outbox-under-a-restored-cluster | copies | granted by the requirements | Every replica has been lost or put back, and B8 needs a majority to survive |
| old-site-acknowledges-after-a-promotion, old-tail-is-not-appended | copies | shown, with no loss. The operator chooses it by `--force` | With no copier running, the old site acknowledged 20 messages after a promotion. The new site had none of them, and the runbook's tail had all 20. A source cannot tell a promoted standby from a dead one, so stopping it would take a third site |
| named-replay-stored-again | producers | open | [Its page](bugs/named-replay-stored-again.md) |
| credentials-rename-producers | producers | open | [named-replay-stored-again](bugs/named-replay-stored-again.md): 50 replayed rows were stored again, under new IDs |
| restore-right-forges-messages | copies | not tried: H6 needs it | A restore must give messages their old IDs |
| copies-get-new-times | copies | fixed, in format 5 | [Its page](bugs/copies-get-new-times.md) |
| switch-dies-after-the-fence | copies | no loss shown | A switch was killed once at the fence, and once at the promotion. Run again, each ended with 0. The new site had all 200 messages once, and a group that had handled them got none again. The second left that group at the old site, as [the manual](../docs/second-site.md) says |
| undeclared-restore-skips | disks | fixed, in format 5 | `RolledBackClientsTest.soItIsIfEveryDiskGoesBackAndNoRestoreIsDeclared` |
| copier-can-miss-a-rollback | disks | fixed, in format 5 | [copier-through-a-rollback](bugs/copier-through-a-rollback.md) |
| mirror-misses-a-rollback | disks | fixed in format 5, for the 20-bit fingerprint | A standby also compares 32 bits of [the stamp](history-stamps.md). A forced promotion still asks the source nothing |
| grpc-client-joins-a-namesake | gateways | fixed | [Its page](bugs/grpc-client-joins-a-namesake.md) |
