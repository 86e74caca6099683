# read-redials-a-silent-node

- Status: fixed
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Delay. **Promise:** G5.4, by which a command goes round a silent node after 2 s.
- **Trigger:** one node of three has been without power for 10 s, and every log has a leader.
- **Effect:** `braid read` of 20 MB takes 57 to 78 s, and not 4. Each page has one chance in three of waiting 2 s.
- **Runs:** 2 of 2. **Control:** with the node only killed, 4.7 s.
- **Cause:** each page is a new `Call` (`BlockingAdmin.java:343`), which starts at a random seed (`Call.java:67`).

## Fix

A client's calls remember for 30 s which addresses were silent (`SilentNodes`), and start at another seed.

## Cost

A node that comes back may be passed over for 30 s.

## Test

`SilentNodesTest`. In [its script](../../testing/repro/record/read-redials-a-silent-node) the read now takes 5.1 s, against 3.1 s with every node up.
