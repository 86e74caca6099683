seed: 1
warmup_s: 12
duration_s: 8
cluster: { brokers: 3, lanes: 12, zones: 3 }
producers: { count: 400 }
traffic: { rate: 4000, keys: 400, zipf: 0.8, payload_bytes: { median: 256, p99: 1024 }, events_per_order: [3, 8], order_span_ms: 2000 }
surges:
  - { key: brightmarrow, base_rate: 100, at_s: 2, ramp_s: 0, rate: 30000, hold_s: 5, decay_s: 0 }
groups:
  - { name: ledger, workers: 12, cost_us: 140 }
expect: { hot_recovered_s: 2, map_fetches: 0 }
