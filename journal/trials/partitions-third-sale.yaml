# A third of flash-sale, for 11 cores: see ../partitions.md.
seed: 1
warmup_s: 12
duration_s: 35
cluster: { brokers: 3, lanes: 20, zones: 3 }
producers: { count: 700 }
traffic:
  rate: 10000
  keys: 1200
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 400, at_s: 5, ramp_s: 3, rate: 90000, hold_s: 20, decay_s: 3 }
groups:
  - { name: ledger, workers: 14, cost_us: 20 }
expect: { hot_recovered_s: 1, map_fetches: 0 }
