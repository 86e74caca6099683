# group-named-like-a-copier

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H6, H10, H14.
- **Trigger:** no fault. An ordinary group is called `archive-20270108`: a date is eight hex digits.
- **Effect:** a restore and a switch leave it out with no warning. At the new site it gets 0 of the 1,000 that it was owed.
- **Runs:** 2 of 2. **Control** (`archive-2027-01-08`): 1,000.
- **Cause:** `CopyKind.java:15` goes by the name, which nothing reserves.
- **Fix:** refuse such a name to a new ordinary group.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/group-named-like-a-copier).
