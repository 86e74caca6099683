# What the load generator can offer: 400,000 a second from 2,000 producers. The figure is generator_lag_p99_ms.
seed: 1
warmup_s: 20
duration_s: 25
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
  - { key: brightmarrow, base_rate: 400, at_s: 0, ramp_s: 3, rate: 370000, hold_s: 22 }
groups:
  - { name: ledger, workers: 40, cost_us: 20 }
