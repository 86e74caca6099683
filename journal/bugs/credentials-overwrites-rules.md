# credentials-overwrites-rules

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of the operator's tools

## How it showed

`braid credentials --dir /etc/braid` replaced a node's live rules with the template, and ended with 0. Every principal was revoked, and `admin`, who had been, could delete a topic.

## Cause

`Authority.in` took a folder with no `ca.crt` for an empty one.

## Fix

It refuses to make an authority where there are rules or a key already.

## Cost

None.

## Test

`CredentialsIT.rulesWithNoAuthorityBesideThemAreLeftAlone`.
