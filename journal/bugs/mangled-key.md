# mangled-key

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

In the default locale, `produce` stores a key other than the one given.

Trigger: a key that is not ASCII, where no locale is set, as under cron or in most containers.

## Cause

The JVM decodes arguments by the locale, and `ProduceCommand` sends the U+FFFD that it gets. The script could set a UTF-8 locale, or the command refuse such a key.

## Fix

Every command refuses an argument that the locale could not decode, and ends with 2. That covers keys, sub-keys, names and paths. In the other direction, `--json` is now written in UTF-8 whatever the locale, where a key had come out as `Z?rich`.

## Cost

A key that really holds U+FFFD must be sent with `produce --json`.

## Test

`CommandLineMistakesIT.aKeyIsStoredAsGivenOrRefusedInTheDefaultLocale`.
