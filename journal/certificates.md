# Certificates that are renewed under a running node

## The problem

A new certificate took a restart, and nothing warned of an expiry. In a trial, health was well 30 s before the nodes' certificates ran out, and afterwards no log or metric said why clients failed.
A node also started with a key that was not its certificate's, or without its intermediate, and then served nobody. And it refused a chain that OpenSSL accepts, because that held an expired cross-signature which nothing needed.

## Reloading

| option | why, or why not |
| --- | --- |
| A key manager and a trust manager that delegate | The context, and so its session tickets, would outlive a removed authority. Not built |
| **New contexts for each reading, behind one that delegates** | Chosen. No port had to change, gRPC's included, which takes one context for life |
| A signal, or a command | Automatic issuers only write files |
| `WatchService` | Kubernetes swaps a link above the files, and remote file systems raise no events. Three small reads a second need neither |

A key and its certificate are replaced in turn, so a reading between the two is unusable. It is not taken, and only a second failure in a row is reported.

## Judging the files

A list of checks would be a second verifier, which is how the cross-signature came to be refused. So a node shakes hands with itself in memory, at its advertised host, by the contexts that it would use.
That one step finds a missing or expired intermediate, a wrong host, and a certificate that may not be a client's. Only the key is checked apart, since TLS reports that as an internal error.

A resumed session skips verification, so each connection's dates are checked again. If one of the certificates shown is out of date, the JDK's path builder decides whether it was needed.

## When to warn

A fixed 30 days would warn for ever of certificates that last a day. Automatic issuers renew with a third of the life left, so the warning also waits until under a fifth is left.
It is a note, and not a problem: a rolling restart waits for health, and must not stop for it.

## Wrong guesses

- That Netty's parser returns the JDK's keys. Where Bouncy Castle is on the class path it returns that library's, and the first version took every ECDSA key for another's.

## Tests

`RotationIT` replaces the authority and every certificate under about 4,000 messages a second. `CertificatesIT` compares a node with OpenSSL and curl.
