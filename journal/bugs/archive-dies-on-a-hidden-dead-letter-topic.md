# archive-dies-on-a-hidden-dead-letter-topic

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

**Crash or hole.** The copier has history.md's three rules. Once a group of `payments` is given the dead-letter topic `ledger-dead`, the copier dies with a bare `NoSuchElementException`, and again when restarted. The backup stops. A restore under those rules also fails, with "may not administer topic ledger-dead", a step that comes after the whole import. Only the mirror's page asks for that right.
- *Promise:* history.md, "a copier needs these rules. The first is enough for a restore".
- *Cause:* the archive's `Observation.java:198` looks the name up in a view that is filtered by rights; `Restore.java:88`.
- *Right:* go on archiving, or at least name the missing rule; check rights before importing.
- *Kind:* a filtered view taken for the whole.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/reports/archive-dies-on-a-hidden-dead-letter-topic.sh).
