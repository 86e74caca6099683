# A sale of about twice what 32 cores can carry. Its key must wait, and no other.
seed: 1
warmup_s: 20
duration_s: 35
cluster: { brokers: 6, lanes: 40, zones: 3 }
producers: { count: 2000 }
traffic:
  rate: 30000
  keys: 1200
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 400, at_s: 5, ramp_s: 3, rate: 900000, hold_s: 6, decay_s: 1 }
groups:
  - { name: ledger, workers: 40, cost_us: 10, batch: 500 }
expect: { failed: 0, map_fetches: 0 }
