# unaudited-beside-an-outage

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review, before any release had it

## How it showed

On five real nodes, with one log down, a group was sought, another was created, and their topic was deleted. All three took effect, and no node logged who had asked. With every log up, each had its line.

## Cause

The line was written when a command was answered as done. These commands, and a longer retention, are committed first and answered as unavailable until every log has adopted them. A caller that gave up was never named.

## Fix

The controller's leader writes the line as it applies the command, whatever the answer will be.

## Cost

While a log is down, a caller's retries each get a line, about once a second. A leader that is deposed before it learns of the commit still writes none, and the command then has a line only if its caller retries.

## Test

`AuditBesideAnOutageIT`.
