# read-redials-a-silent-node

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Delay. **Promise:** G5.4, by which a command goes round a silent node after 2 s.
- **Trigger:** one node of three has been without power for 10 s, and every log has a leader.
- **Effect:** `braid read` of 20 MB takes 57 to 78 s, and not 4. Each page has one chance in three of waiting 2 s.
- **Runs:** 2 of 2. **Control:** with the node only killed, 4.7 s.
- **Cause:** each page is a new `Call` (`BlockingAdmin.java:343`), which starts at a random seed (`Call.java:67`).
- **Fix:** let an `Admin` start at the node that last answered for that log.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/record/read-redials-a-silent-node).
