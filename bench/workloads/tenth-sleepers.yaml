# A tenth of Tallyway, and 1,200 more producers that wake in the sale with stale maps. Needs several machines.
seed: 1
warmup_s: 30
duration_s: 60
cluster: { brokers: 30, lanes: 200, zones: 3 }
producers: { count: 3200, sleepers: { count: 1200, wake_at_s: 25 } }
traffic:
  rate: 150000
  keys: 6000
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 400, at_s: 10, ramp_s: 3, rate: 250000, hold_s: 40, decay_s: 5 }
groups:
  - { name: ledger, workers: 200, cost_us: 20 }
expect: { longest_ack_wait_ms: 3000, map_fetches: 0 }
