seed: 1
warmup_s: 6
duration_s: 60
cluster: { brokers: 1, lanes: 7, zones: 1, tls: false }
producers: { count: 2000 }
traffic:
  rate: 4500
  keys: 1200
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 400, at_s: 1, ramp_s: 3, rate: 40000, hold_s: 55, decay_s: 1 }
groups:
  - { name: ledger, workers: 6, cost_us: 20 }
