# switch-forgets-namesakes

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

Copies of one outbox run under two principals with no alias, and both have stored rows. After a planned switch, the new site stores each new row once for each of them, and says nothing.

- **Promises:** J21; named-producers.md: "copies under two principals store nothing twice: whichever is second stops".
- **Trigger:** `mirror switch`, with both sites in format 6. There is no fault.
- **Effect:** both sent the same 100 rows, and each got `STORED`. The topic had 400 messages, with 400 IDs, of 300 rows. Health reported nothing.
- **Control:** with no switch, the second was refused.

## Cause

Found by reading. A log looks for namesakes only where a name is new to it (`hasStoredAround`, in `Namesakes.find`), and after that relies on its note of who shares.
A switch hands over both names as owned, so neither is new. `PassedNames` carried the principals, but not the sharers, nor the pairs that are apart.

## Fix

A copy of a topic is now told who shares a name.

## Test

`SwitchedNamesIT`, and [its script](../../testing/repro/copies/switch-forgets-namesakes).
