# more-small-false-answers

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fixes of [small-false-answers](small-false-answers.md) and [topic-owner-is-told-lies](topic-owner-is-told-lies.md)

## How it showed

`produce --json` stored half a surrogate pair in a key as `?`, and since that fix threw on a byte order mark. `key hot` told one who may see no reports that no key was hot. And `cluster down` on a hard-linked copy of a folder stopped the original.

## Cause

Only values were checked. The line was parsed once as bytes and once as text. And `key hot` took missing reports for empty ones. A node was recognised by its file, which hard links share.

## Fix

Keys and the names of headers are checked too, and the line is decoded once. With reports missing, `key hot` says so and ends with 1, and `group describe` says so. A node is recognised by its folder.

## Cost

None.

## Test

`MoreSmallFalseAnswersIT`, and `CommandsTest`.
