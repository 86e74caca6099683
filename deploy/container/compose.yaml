# Three nodes on one machine, without TLS, for trying Braid out. Clients join the same network.
#   docker compose up -d
#   docker compose run --rm cli cluster init      # once
#   docker compose run --rm cli topic create payments
x-settings: &settings
  BRAID_SEEDS: braid-1:7400,braid-2:7400,braid-3:7400
  BRAID_INSECURE: "true"

x-node: &node
  image: braid:0.1.0
  mem_limit: 1536m
  restart: on-failure
  stop_grace_period: 30s
  ulimits:
    nofile: 65536

services:
  braid-1:
    <<: *node
    environment: { <<: *settings, BRAID_ID: 1, BRAID_ZONE: a, BRAID_ADVERTISED: "braid-1:7400" }
    volumes: ["data-1:/var/lib/braid"]
    ports: ["127.0.0.1:8400:8400"] # the console
  braid-2:
    <<: *node
    environment: { <<: *settings, BRAID_ID: 2, BRAID_ZONE: b, BRAID_ADVERTISED: "braid-2:7400" }
    volumes: ["data-2:/var/lib/braid"]
  braid-3:
    <<: *node
    environment: { <<: *settings, BRAID_ID: 3, BRAID_ZONE: c, BRAID_ADVERTISED: "braid-3:7400" }
    volumes: ["data-3:/var/lib/braid"]
  cli:
    image: braid:0.1.0
    profiles: [cli]
    environment: *settings

volumes:
  data-1:
  data-2:
  data-3:
