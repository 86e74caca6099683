# Client telemetry: optional libraries, and no wrappers

**Decision.** `Braid.Builder.telemetry` takes `MicrometerMetrics` or `OpenTelemetryTracing`. Both libraries are optional dependencies of the client, and the shaded jar neither holds nor renames them.

**Problem.** A node cannot see how long a send waited in its producer, or how long a handler took. And a payment's trace ended at the producer.

| option | result |
| --- | --- |
| Wrappers around `Producer` and `Handler`, in a module of their own | Not built. The documented retry locks the producer's monitor, and a wrapper's is another one |
| Micrometer's Observation API for both | Not built. An application with only OpenTelemetry would need Micrometer Tracing too |
| A public interface for interceptors | Not built. Foreign code would run within a send, where a throw or a changed message can break the order |
| **Subclasses of the producers, made only if telemetry is given** | Chosen. The monitor and the future are the same objects, and a client without telemetry runs no new code for a message |

A named producer's messages get no trace headers. A record's fingerprint covers its headers, so a replay in another span would be a conflict, and would stop the outbox for good.

## The cost

[`TelemetryCost`](trials/telemetry/TelemetryCost.java) sends and handles 300,000 messages of 20 bytes in one process, beside one node, on three cores of a busy machine.
These are the client's µs of CPU for a message, in three rounds after one to warm up. Every span was sampled, and none was exported.

| telemetry | round 1 | round 2 | round 3 |
| --- | ---: | ---: | ---: |
| none | 4.5 | 2.9 | 2.8 |
| metrics | 5.8 | 4.9 | 4.5 |
| traces | 5.0 | 4.9 | 4.7 |

So each adds about 2 µs to a send and its call together.
