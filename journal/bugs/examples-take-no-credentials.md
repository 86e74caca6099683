# examples-take-no-credentials

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

Class: Stop.

- Steps: found a cluster by install.md. Run `BRAID_CREDENTIALS=keys/relay braid example OutboxRelay SEEDS URL`.
- Expected: it connects, since "the command line takes `--credentials` or `BRAID_CREDENTIALS`"; or examples/README.md says what to do.
- Got: a stack trace with `this node needs TLS: give credentials`, and no way to give them but to edit and compile the example.
- Cause: the examples call `Braid.connect(seeds)`. security.md shows only `Braid.builder().credentials(folder)`. The rest, `.seeds(Address.parseAll(...))` and `.build()`, is only in telemetry.md.

## Fix

They read `BRAID_CREDENTIALS`.

## Cost

None.

## Test

`ExamplesIT.theyReachASecuredCluster`.
