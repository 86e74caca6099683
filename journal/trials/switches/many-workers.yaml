seed: 1
warmup_s: 5
duration_s: 22
cluster: { brokers: 3, lanes: 40, zones: 3, tls: false }
producers: { count: 300 }
traffic:
  rate: 4500
  keys: 1200
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 400, at_s: 1, ramp_s: 3, rate: 16000, hold_s: 17, decay_s: 1 }
groups:
  - { name: ledger, workers: 400, cost_us: 12000 }
