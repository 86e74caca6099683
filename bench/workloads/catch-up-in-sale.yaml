# One group is away for two minutes of a sale, and then catches up while the ledger reads live.
seed: 1
warmup_s: 20
duration_s: 150
cluster: { brokers: 6, lanes: 40, zones: 3 }
producers: { count: 1000 }
traffic:
  rate: 30000
  keys: 1200
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 400, at_s: 80, ramp_s: 3, rate: 150000, hold_s: 62, decay_s: 3 }
groups:
  - { name: ledger, workers: 40, cost_us: 20 }
  - { name: warehouse, workers: 24, cost_us: 5, pauses: [{ at_s: 2, for_s: 120 }] }
expect: { hot_recovered_s: 1, backlog_drain_s: 20, caught_up_s: 28 }
