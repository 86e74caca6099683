# comment-in-a-zone

- Status: fixed
- Class: Wrong answers
- Found by: using Braid as a new user would

## How it showed

`zone = z0  # rack 1` named a zone of that whole text. Four logs of six had two replicas in one real zone, and health said healthy.

## Cause

`java.util.Properties` has no quotes and no comments after a value, and keeps the last of a repeated name.

## Fix

`SettingsFile` reads comments and quotes, and refuses an ambiguous or repeated line by its number. See [the decision](../command-line-defaults.md).

## Test

`SettingsFileTest` and `RulesFileTest`.
