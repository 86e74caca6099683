# console-url-of-ipv6

- Status: fixed
- Class: Wrong answers
- Found by: a fixer (a model), who checked every address that goes into a URL

## How it showed

A node with `--listen ::1:7400` said that its console was at `http://::1:8400`, which is no URL.

## Cause

An IPv6 address may be given without brackets, and the URL took it as given.

## Fix

`Address.inUrl` adds them.

## Cost

None.

## Test

`ServerSettingsTest.theConsolesUrlIsValidForIpv6`.
