# A tenth of Tallyway, with four sales at once. Needs several machines.
seed: 1
warmup_s: 30
duration_s: 60
cluster: { brokers: 30, lanes: 200, zones: 3 }
producers: { count: 2000 }
traffic:
  rate: 150000
  keys: 6000
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: shop0, base_rate: 400, at_s: 10, ramp_s: 3, rate: 100000, hold_s: 35, decay_s: 5 }
  - { key: shop1, base_rate: 400, at_s: 10, ramp_s: 1, rate: 60000, hold_s: 35, decay_s: 5 }
  - { key: shop2, base_rate: 400, at_s: 11, ramp_s: 2, rate: 50000, hold_s: 35, decay_s: 5 }
  - { key: shop3, base_rate: 400, at_s: 12, ramp_s: 0, rate: 40000, hold_s: 35, decay_s: 5 }
groups:
  - { name: ledger, workers: 200, cost_us: 20 }
expect: { longest_ack_wait_ms: 3000, map_fetches: 0 }
