# mangled-key

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

In the default locale, `produce` stores a key other than the one given.

Trigger: a key that is not ASCII, where no locale is set, as under cron or in most containers.

## Cause

The JVM decodes arguments by the locale, and `ProduceCommand` sends the U+FFFD that it gets. The script could set a UTF-8 locale, or the command refuse such a key.

## Fix

None yet.

## Cost

None yet.

## Test

`CommandLineMistakesIT.aKeyIsStoredAsGivenOrRefusedInTheDefaultLocale`.
