seed: 1
warmup_s: 20
duration_s: 20
cluster: { brokers: 3, lanes: 8, zones: 3 }
producers: { count: 20 }
traffic: { rate: 1000, keys: 200, zipf: 0.8, payload_bytes: { median: 256, p99: 1024 }, events_per_order: [3, 8], order_span_ms: 2000 }
surges:
  - { key: brightmarrow, base_rate: 40, at_s: 3, ramp_s: 1, rate: 4000, hold_s: 12, decay_s: 1 }
groups:
  - { name: ledger, workers: 8, cost_us: 300 }
