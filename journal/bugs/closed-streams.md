# closed-streams

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the clients

## How it showed

`braid produce payments <&-` stored 944,555 lines of the JDK's own files as messages, and ended with 0. `braid topic list --json >/dev/full` wrote nothing, and ended with 0.

## Cause

The first file that Java opens takes the number of a closed stream. And `System.out` keeps its errors to itself.

## Fix

The script fills a closed stream's place with one that cannot be used, so `produce` fails. Every command checks its output before it ends with 0.

## Cost

None.

## Test

`CommandLineMistakesIT`: `aClosedInputIsNotProduced` and `aReportThatCouldNotBeWrittenIsAFailure`.
