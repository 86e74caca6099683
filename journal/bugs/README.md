# Bugs

One page for each bug, under its name. The open ones are in the [known issues](../../docs/known-issues.md).
Bugs that were fixed before these pages began are rows of [an older table](../bugs.md).

A page begins with three lines:

- `Status:` is `open`, `fixed` or `not a bug`.
- `Class:` is, worst first, `Loss`, `Wrong answers`, `Crashes and holes`, `Stops` or `Delays`.
- `Found by:` says who found it.

An open bug has one or two more, from which `testing/list-bugs` writes the known issues and the README's last section. Run it when you open, change or close one.

- `Summary:` says what happens, in one line, with no link, no `|` and no final stop.
- `Fix:` is `tried` if a fix was built and failed or did more harm, or `argued` if the page argues that none is possible or safe. Otherwise leave it out.

It goes on with how the bug showed, its cause, the fix, what the fix cost, and the test.

An open bug has a test marked `@KnownBug`. That test must fail as its mark says, so the fix has to remove the mark. A [script of the bug's name](../../testing/repro/README.md)
will do, since `OpenBugsIT` runs it under a mark while the page is open. If no test on one machine can show the bug, a line that begins `Cannot be tested:` says why. `KnownIssuesTest` keeps the pages, the marks and both lists in step.
