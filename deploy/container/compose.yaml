# Three nodes on one machine, without TLS, for development. See docs/containers.md.
#   docker compose up -d
#   docker compose run --rm braid cluster init --timeout 2m    # once
#   docker compose run --rm braid topic create payments
name: braid

x-seeds: &seeds
  BRAID_SEEDS: 127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402

x-node: &node
  image: braid:0.3.0
  network_mode: service:network
  mem_limit: 1536m
  restart: unless-stopped
  stop_grace_period: 30s
  ulimits:
    nofile: 65536

services:
  # The nodes share this container's network, so the addresses that they advertise work from the host too.
  network:
    image: braid:0.3.0
    entrypoint: [sleep, infinity]
    init: true
    restart: unless-stopped
    ports: ["127.0.0.1:7400-7402:7400-7402", "127.0.0.1:8400-8402:8400-8402"]
  node-1:
    <<: *node
    environment:
      <<: *seeds
      BRAID_ID: 1
      BRAID_MACHINE: node-1
      BRAID_LISTEN: 0.0.0.0:7400
      BRAID_ADVERTISED: 127.0.0.1:7400
      BRAID_INSECURE: "true"
    volumes: ["data-1:/var/lib/braid"]
  node-2:
    <<: *node
    environment:
      <<: *seeds
      BRAID_ID: 2
      BRAID_MACHINE: node-2
      BRAID_LISTEN: 0.0.0.0:7401
      BRAID_ADVERTISED: 127.0.0.1:7401
      BRAID_INSECURE: "true"
    volumes: ["data-2:/var/lib/braid"]
  node-3:
    <<: *node
    environment:
      <<: *seeds
      BRAID_ID: 3
      BRAID_MACHINE: node-3
      BRAID_LISTEN: 0.0.0.0:7402
      BRAID_ADVERTISED: 127.0.0.1:7402
      BRAID_INSECURE: "true"
    volumes: ["data-3:/var/lib/braid"]
  braid:
    image: braid:0.3.0
    network_mode: service:network
    profiles: [command]
    environment: *seeds

volumes:
  data-1:
  data-2:
  data-3:
