# spring-boot

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

The client throws `NoClassDefFoundError` beside Spring Boot's Netty.

## Cause

Spring Boot 3.5's BOM forces Netty 4.1 on every dependency, and `net` uses the event loops of 4.2.

## Fix

Applications depend on `braid-client-shaded`: the client in one jar, with a relocated Netty and its native libraries. It brings only SLF4J's API. The relocation is ported from the refused work.

## Cost

A second artifact. `braid-client` itself still needs Netty 4.2.

## Test

`ShadedClientIT` runs it beside Netty 4.1, as Spring Boot 3.5 has. It does not start Spring itself.
