# half-renewed-credentials

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

**Crash or hole. Shown.**

- **Outside:** `credentials.createSsl` in grpc-js builds Node's TLS context at once, and throws if the key is not the certificate's.
- **Code:** `gateways.ts:65` and `112` read the files for each connection, outside what is retried (`worker.ts:77`, `producer.ts:140`).
- **Effect:** a worker that connects between the replacement of `tls.crt` and of `tls.key` ends for good, with an OpenSSL error. `docs/typescript.md:74` says that it rejects only if a retry cannot help. With Kubernetes's swap, the window is only that between two reads.
- **Control:** with both files renewed, it handles its message.

## Fix

Credentials that cannot be read or used count as one failed connection, so the client reads them again and logs why. Python had the same mistake for a file that was missing for a moment.

## Cost

Credentials that stay broken fail a send at its deadline, with their cause, and a worker keeps trying. It takes the new client, and no new format.

## Test

`clients/test` runs "half-renewed credentials are read again", in both languages. See also [its script](../../testing/repro/specs/half-renewed-credentials).
