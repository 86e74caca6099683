# Three tenths of tallyway-short.yaml, with the same load on each machine: 90 broker hosts and 45 load hosts.
seed: 1
warmup_s: 40
duration_s: 60
cluster: { brokers: 90, lanes: 600, zones: 3, tls: true }
producers: { count: 6000 }
traffic:
  rate: 450000
  keys: 18000
  zipf: 0.8
  payload_bytes: { median: 256, p99: 1024 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: brightmarrow, base_rate: 400, at_s: 15, ramp_s: 3, rate: 75000, hold_s: 35, decay_s: 3 }
groups:
  - { name: ledger, workers: 300, cost_us: 20 }
faults:
  - { at_s: 32, do: kill, target: "leader:brightmarrow", for_s: 15 }
expect: { longest_ack_wait_ms: 3000 }
