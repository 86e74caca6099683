# produce-keeps-carriage-returns

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

`braid produce` was given a file from Windows. Every message ended in a carriage return, and the command ended with 0.

Three more files were misread in the same silence:

| the file | what was stored |
| --- | --- |
| began with a byte order mark | The mark, in the first message |
| was UTF-16 | Its lines, cut in the middle of a character |
| ended its lines with carriage returns alone | One message |

## Cause

`Lines` ends a line only at a newline, and keeps every other byte. Only `--json` knew what editors add.

## Fix

`InputLines` reads for both forms. It drops a carriage return at a line's end, and a UTF-8 mark at its start. It refuses the last two files at their first line, and names the cause.

## Cost

A value that really has those bytes in those places needs `--json`. UTF-16 with no mark cannot be told from binary values, and is sent as it is.

## Test

`InputLinesTest`, and [its script](../../testing/repro/reports/produce-keeps-carriage-returns.sh).
