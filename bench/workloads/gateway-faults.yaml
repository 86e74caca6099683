# For --target grpc-clients, with NODE_FLAGS=--merge-quiet-millis=4000, as CI runs it.
# Each node is a gateway, so killing them all is sure to break every stream.
# Slow workers make lanes split at a rate that scripts can offer.
seed: 1
warmup_s: 3
duration_s: 36
cluster: { brokers: 3, lanes: 4, zones: 3, tls: true }
producers: { count: 8 }
traffic: { rate: 100, keys: 20, zipf: 0.5, payload_bytes: { median: 64, p99: 256 }, events_per_order: [3, 8], order_span_ms: 500 }
surges: [{ key: hot, base_rate: 10, at_s: 0, ramp_s: 1, rate: 1500, hold_s: 9, decay_s: 0 }]
groups: [{ name: ledger, workers: 6, cost_us: 2000 }]
faults:
  - { "on": "split:hot", nth: 1, do: kill, target: "leader:hot", for_s: 1 }
  - { at_s: 8, do: kill, target: all, for_s: 0.1 }
  - { "on": "merge:hot", nth: 1, do: pause, target: "leader:hot", for_s: 3 }
