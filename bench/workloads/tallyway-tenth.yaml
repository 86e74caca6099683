# A tenth of Tallyway, with the whole sale and a leader killed at its peak. Needs several machines.
seed: 1
warmup_s: 45
duration_s: 180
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
  - { key: brightmarrow, base_rate: 400, at_s: 20, ramp_s: 3, rate: 250000, hold_s: 40, decay_s: 5 }
groups:
  - { name: ledger, workers: 200, cost_us: 20 }
faults:
  - { at_s: 45, do: kill, target: "leader:brightmarrow", for_s: 20 }
expect: { hot_recovered_s: 2, longest_ack_wait_ms: 3000, map_fetches: 0 }
