# read-skips-a-lane-without-a-manifest

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H1, H2, H3.
- **Trigger:** a copier is killed in the 350 ms between a receipt and its manifest, and stays down for the retention. The lane is sealed with no later message.
- **Effect:** `read --archive` gives a sub-key's second message without its first, ends with 0, and says "all from the topic's beginning". Its bookmark skips the first for good, though the archive later has it.
- **Runs:** 2 of 2. **Control** (killed a second later): both given.
- **Cause:** `LiveReader.java:40-43` assumes that no lane is retired before it is in a manifest.
- **Fix:** as for ended-archive-lets-messages-expire; or fail if the newest manifest lists as live a lane that is retired.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/read-skips-a-lane-without-a-manifest).
