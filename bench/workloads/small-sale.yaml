# The main job at a tenth, for one machine of 8 cores. Workers are slow enough that the key must split.
seed: 1
warmup_s: 30
duration_s: 35
cluster: { brokers: 3, lanes: 8, zones: 3 }
producers: { count: 200 }
traffic:
  rate: 3000
  keys: 240
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 40, at_s: 5, ramp_s: 3, rate: 25000, hold_s: 20, decay_s: 3 }
groups:
  - { name: ledger, workers: 12, cost_us: 100 }
