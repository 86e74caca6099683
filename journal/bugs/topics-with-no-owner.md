# topics-with-no-owner

- Status: open
- Class: Stops
- Found by: an independent review
- Summary: Several topics with no owner and no quota can fill the disks, and other topics' writes then wait

## How it showed

In the simulator, five topics each wrote all that they could to nearly full disks. A payments topic beside them could then not store its messages.

## Cause

Each topic may take [most of the free space that is left](one-topic-fills-the-disks.md). [One owner's topics share that](no-quota-by-principal.md), but topics with no owner have a share each.
A topic has no owner if an earlier release created it, or an administrator of `*` with no quota, or anyone in a cluster without credentials.

## Why it is open

No fix was built. To count all such topics as one owner's would stop the payments topic along with the others.
To give less to each topic once two others are large would leave more beside many. But a node cannot tell the third that fills the disks from a payments topic that is still growing, which would then get a ninth of the free space in place of eight ninths.
A [quota of stored bytes](../../docs/security.md#quotas) on those who produce to them bounds them, and so does a limit on each topic's size.

## Test

`LargerTopicTest.aLargeTopicIsWritableBesideSeveralWithNoOwner`, marked.
