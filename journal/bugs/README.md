# Bugs

One page for each bug, under its name. The open ones are in the [known issues](../../README.md#known-issues).
Bugs that were fixed before these pages began are rows of [an older table](../bugs.md).

A page begins with three lines:

- `Status:` is `open`, `fixed` or `not a bug`.
- `Class:` is, worst first, `Loss`, `Wrong answers`, `Crashes and holes`, `Stops` or `Delays`.
- `Found by:` says who found it.

It goes on with how the bug showed, its cause, the fix, what the fix cost, and the test.

An open bug has a test marked `@KnownBug`. That test must fail as its mark says, so the fix has to remove the mark. A [script of the bug's name](../../testing/repro/README.md)
will do, since `OpenBugsIT` runs it under a mark while the page is open. If no test on one machine can show the bug, a line that begins `Cannot be tested:` says why. `KnownIssuesTest` keeps the pages, the marks and the README in step.
