# The sale of cliff.yaml, whose key was announced.
seed: 1
warmup_s: 20
duration_s: 20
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
  - { key: brightmarrow, base_rate: 400, at_s: 5, ramp_s: 0, rate: 250000, hold_s: 10, decay_s: 0, announced_ways: 24 }
groups:
  - { name: ledger, workers: 40, cost_us: 20 }
expect: { hot_recovered_s: 2, map_fetches: 0 }
