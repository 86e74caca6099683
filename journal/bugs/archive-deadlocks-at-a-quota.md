# archive-deadlocks-at-a-quota

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop.** A copier is down until its topic's owner reaches `stored-bytes`. When it returns, its receipts are refused by that same quota. So it archives nothing, retention frees nothing, and the topic takes no writes until the quota is lifted. It happens when the copier runs as the topic's owner, or as the cluster's administrator while the owner has `administer TOPIC*`. A copier with a principal of its own recovered.
- *Promise:* security.md, "until retention or a delete makes room"; history.md, an outage "costs disk".
- *Cause:* `Attempt.java:123` sends receipts as ordinary messages, and `WriteQuotas.java:69` and `:124` count their topic as the owner's.
- *Right:* the archive catches up, and writes resume.
- *Kind:* freeing a resource needs that resource.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/reports/archive-deadlocks-at-a-quota.sh).
