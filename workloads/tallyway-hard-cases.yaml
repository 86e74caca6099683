# The hard cases together, at full size: 12,000 stale producers wake into three sales, and then a zone is lost.
seed: 1
warmup_s: 40
duration_s: 75
cluster: { brokers: 300, lanes: 2000, zones: 3, tls: true }
producers: { count: 20000, sleepers: { count: 12000, wake_at_s: 20 } }
traffic:
  rate: 1500000
  keys: 60000
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 400, at_s: 10, ramp_s: 3, rate: 250000, hold_s: 50, decay_s: 3 }
  - { key: second-seller, base_rate: 400, at_s: 12, ramp_s: 3, rate: 100000, hold_s: 45, decay_s: 3 }
  - { key: third-seller, base_rate: 400, at_s: 19, ramp_s: 3, rate: 100000, hold_s: 35, decay_s: 3 }
groups:
  - { name: ledger, workers: 1000, cost_us: 20 }
faults:
  - { at_s: 30, do: kill, target: zone, for_s: 20 }
expect: { longest_ack_wait_ms: 5000, failed: 0, map_fetches: 0 }
