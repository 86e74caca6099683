# Promise 8 on real processes: 60 sales in two hours, through 24 retention periods.
seed: 1
warmup_s: 30
duration_s: 7200
cluster: { brokers: 3, lanes: 24, zones: 3 }
topic: { retention_s: 300 }
producers: { count: 300, restarts_per_s: 1 }
traffic:
  rate: 3000
  keys: 1200
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - key: brightmarrow
    base_rate: 100
    at_s: 10
    ramp_s: 3
    rate: 40000
    hold_s: 12
    decay_s: 3
    repeat: { times: 60, every_s: 120 }
groups:
  - { name: ledger, workers: 24, cost_us: 100 }
