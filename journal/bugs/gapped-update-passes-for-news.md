# gapped-update-passes-for-news

- Status: fixed
- Class: Loss
- Found by: a developer (a model), by reading. A script has since shown it in the simulator

## How it showed

It is [old-catalog-drops-new-messages](old-catalog-drops-new-messages.md) again. A log's disks go back to before its topic's retention was raised. The controller runs, but its answers that would fill the gap are lost. The log saves a message, and trims it by the old retention.

By the code, the same let a group that starts at the end skip messages, as in [end-moves-after-a-rollback](end-moves-after-a-rollback.md). Both wait on one flag. Only the trim was scripted.

## Cause

After most of its voters restart, a leader holds back until the controller has answered its node. Any update from the controller counted. But the controller sends what is new since the version that a node last had. After a rollback that leaves a gap, and the node applies none of it.

## Fix

Only a quorum read counts, and only for the restarts that were known before it was asked (`MembersCheck`). That also rules out an update from a deposed controller, and one that arrived just before a restart.

## Cost

Each replica makes one quorum read when a peer restarts. Those that a node makes together share a question.

## Test

`RolledBackCatalogTest.norDoesItDropAnyAfterAnUpdateWithAGap`.
