# One API package, and a client in three jars

Applications import only `dev.braid.api`, a named module with no dependencies. It finds its implementation by `ServiceLoader`.
`braid-client` is that implementation in one jar, with a relocated Netty.
Metrics and tracing are a separate wrapper, on Micrometer's Observation API.

## The problem
Users imported `Message` from `protocol.model`, beside `Records` and `Routes`, and `Admin` returned the controller's own records. Under Spring Boot 3.5's BOM the client
got Netty 4.1, and failed with `NoClassDefFoundError: EpollIoHandler`. It brought 19 jars.

## Options
| for | option | verdict |
| --- | --- | --- |
| the API | Export `dev.braid.client`, and move `Message` into it | The broker needs `Message` too, so the package would be split over two jars, which modules forbid |
| | Public copies of the wire records | An allocation for each message, and two definitions to keep in step |
| | **A module beneath `protocol`**, as Pulsar has | Chosen. It costs one `ServiceLoader` and a package cycle with `api.spi` |
| Netty | Support 4.1 and 4.2 | Their event loops differ, and `net` uses 4.2's directly |
| | **Relocate it**, as gRPC does | Chosen. The native libraries must be renamed too, or the client silently falls back to NIO and the JDK's TLS: `PublishedClientIT` checks that both load |
| metrics | Hooks in the client | They would be on every user's hot path |
| | **A wrapper** | Chosen. It cannot see inside the client, so it has no buffer or retry gauges |

`Admin` was cut in two. Topics and groups are public. Lanes, logs and nodes are in `ClusterAdmin`, for our own tools.

A named producer adds no trace header. Its content is fingerprinted, so a replay in another trace would be reported as a conflict.

## The move
Modules moved to `modules/`, `testing/` and `bench/`, and about 100 classes were renamed or moved, in two commits while other work waited.
The digests of 200 system seeds and 200 log seeds were the same before and after (`175ebda9a1a16024`, `fd9fd25a97c31521`).
The planted bugs name classes in strings, which the compiler does not check.

One mistake: the new `.gitignore` no longer covered the old modules' `target` directories, and a later commit picked up 30 MB of jars. We rewrote the unpublished history to drop them, and updated the commit IDs in these pages.

There is no Maven wrapper, since it must name a download host, and this project names none.
