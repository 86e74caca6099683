# quiet-lanes-swamp-a-copier

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Delay,** and so more loss in a disaster. No row gives a time; it breaks the manuals' "about the last second" and "about a second behind" (X15).
- **Trigger:** no fault. Three nodes with credentials, 1,000 lanes, and 1,400 small messages a second.
- **Effect:** lag grows by about 0.7 s each second, with no warning. After 60 s with two copiers, the archive lacked 39,429 of 85,500, and 51,154 of 84,675. In one trial a mirror was 50 s behind after 65 s.
- **Runs:** 2 of 2. **Control** (50 lanes): none lacking. With 1,000 lanes and no credentials, the lag was 0.4 s.
- **Cause:** each message after a pause of 500 ms costs a `searchLane` call on a new connection (`Tails.java:60-70`, `Fingerprint.java:53`). A principal gets 200 calls a second on each node, so each batch needs more checks than the last.
- **Fix:** check a log's fingerprints in one call, or name the log's history in each page.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/quiet-lanes-swamp-a-copier).
