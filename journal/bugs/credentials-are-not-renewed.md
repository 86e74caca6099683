# credentials-are-not-renewed

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Repeating `credentials --token` or `--node` ends with 0 and keeps the old one. One bad `--allow` leaves the others applied.

## Cause

`Authority.issue` returns a folder that exists as it is, and the command listed it as made. It added its rules one at a time, checking each as it went.

## Fix

The command checks every name and rule before it writes anything. It refuses a credential that exists, and says how to renew it: remove its folder and its token line, and run the command again.

## Cost

A script that repeats the same `credentials` command now fails the second time.

## Test

`CredentialsIT`: `aCredentialThatIsAskedForAgainIsRenewedOrRefused` and `oneBadRuleAppliesNone`.
