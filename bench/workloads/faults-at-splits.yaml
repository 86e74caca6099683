# Each fault in turn, as a key of its own begins to split.
# The keys start in different lanes, so that no key's seal is another's trigger.
# Slow workers make lanes split at rates that a small machine can offer.
seed: 1
warmup_s: 15
duration_s: 200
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
  - { key: alder, base_rate: 20, at_s: 2, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: birch, base_rate: 20, at_s: 17, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: cedar, base_rate: 20, at_s: 32, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: damson, base_rate: 20, at_s: 47, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: elm, base_rate: 20, at_s: 62, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: fir, base_rate: 20, at_s: 77, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: gorse, base_rate: 20, at_s: 92, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: hazel, base_rate: 20, at_s: 107, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: ivy, base_rate: 20, at_s: 122, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: juniper, base_rate: 20, at_s: 137, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: kapok, base_rate: 20, at_s: 152, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: oak, base_rate: 20, at_s: 167, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
  - { key: rowan, base_rate: 20, at_s: 182, ramp_s: 1, rate: 10000, hold_s: 5, decay_s: 1 }
groups:
  - { name: ledger, workers: 24, cost_us: 250 }
faults:
  - { "on": "split:alder", nth: 1, do: kill, target: "leader:alder", for_s: 4 }
  - { "on": "split:birch", nth: 1, do: pause, target: "leader:birch", for_s: 4 }
  - { "on": "split:cedar", nth: 1, do: isolate, target: "leader:cedar", for_s: 4 }
  - { "on": "split:damson", nth: 1, do: one-way, target: "leader:damson", for_s: 4 }
  - { "on": "split:elm", nth: 1, do: slow-disk, target: "leader:elm", for_s: 4 }
  - { "on": "split:fir", nth: 1, do: full-disk, target: "leader:fir", for_s: 4 }
  - { "on": "split:gorse", nth: 1, do: wipe, target: "leader:gorse", for_s: 4 }
  - { "on": "split:hazel", nth: 1, do: corrupt, target: "leader:hazel", for_s: 4 }
  - { "on": "split:ivy", nth: 1, do: rollback, target: "leader:ivy", for_s: 4 }
  - { "on": "split:juniper", nth: 1, do: kill, target: "worker:ledger", for_s: 4 }
  - { "on": "split:kapok", nth: 1, do: pause, target: "worker:ledger", for_s: 4 }
  - { "on": "split:oak", nth: 1, do: kill, target: producer, for_s: 4 }
  - { "on": "split:rowan", nth: 1, do: add-broker }
