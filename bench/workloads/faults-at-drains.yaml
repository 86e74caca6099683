# Each fault in turn, while the ledger drains the backlog of a sale that it slept through.
# Slow workers make lanes split at rates that a small machine can offer.
seed: 1
warmup_s: 15
duration_s: 265
cluster: { brokers: 6, lanes: 24, zones: 3 }
producers: { count: 100 }
traffic:
  rate: 2000
  keys: 600
  zipf: 0.5
  payload_bytes: { median: 128, p99: 512 }
  events_per_order: [3, 8]
  order_span_ms: 2000
surges:
  - { key: alder, base_rate: 20, at_s: 2, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: birch, base_rate: 20, at_s: 22, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: cedar, base_rate: 20, at_s: 42, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: damson, base_rate: 20, at_s: 62, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: elm, base_rate: 20, at_s: 82, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: fir, base_rate: 20, at_s: 102, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: gorse, base_rate: 20, at_s: 122, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: hazel, base_rate: 20, at_s: 142, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: ivy, base_rate: 20, at_s: 162, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: juniper, base_rate: 20, at_s: 182, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: kapok, base_rate: 20, at_s: 202, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: oak, base_rate: 20, at_s: 222, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
  - { key: rowan, base_rate: 20, at_s: 242, ramp_s: 1, rate: 10000, hold_s: 8, decay_s: 1 }
groups:
  - name: ledger
    workers: 24
    cost_us: 250
    pauses:
      - { at_s: 2, for_s: 6 }
      - { at_s: 22, for_s: 6 }
      - { at_s: 42, for_s: 6 }
      - { at_s: 62, for_s: 6 }
      - { at_s: 82, for_s: 6 }
      - { at_s: 102, for_s: 6 }
      - { at_s: 122, for_s: 6 }
      - { at_s: 142, for_s: 6 }
      - { at_s: 162, for_s: 6 }
      - { at_s: 182, for_s: 6 }
      - { at_s: 202, for_s: 6 }
      - { at_s: 222, for_s: 6 }
      - { at_s: 242, for_s: 6 }
faults:
  - { at_s: 8.3, do: kill, target: "leader:alder", for_s: 4 }
  - { at_s: 28.3, do: pause, target: "leader:birch", for_s: 4 }
  - { at_s: 48.3, do: isolate, target: "leader:cedar", for_s: 4 }
  - { at_s: 68.3, do: one-way, target: "leader:damson", for_s: 4 }
  - { at_s: 88.3, do: slow-disk, target: "leader:elm", for_s: 4 }
  - { at_s: 108.3, do: full-disk, target: "leader:fir", for_s: 4 }
  - { at_s: 128.3, do: wipe, target: "leader:gorse", for_s: 4 }
  - { at_s: 148.3, do: corrupt, target: "leader:hazel", for_s: 4 }
  - { at_s: 168.3, do: rollback, target: "leader:ivy", for_s: 4 }
  - { at_s: 188.3, do: kill, target: "worker:ledger", for_s: 4 }
  - { at_s: 208.3, do: pause, target: "worker:ledger", for_s: 4 }
  - { at_s: 228.3, do: kill, target: producer, for_s: 4 }
  - { at_s: 248.3, do: add-broker }
