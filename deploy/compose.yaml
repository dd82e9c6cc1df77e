# Three hubs and three aggregators on one Linux machine. docs/install.md has the commands.
# Nodes use the host's network, because plain HTTP is served only on loopback.
name: serinth

x-node: &node
  image: serinth
  network_mode: host
  volumes: [cluster:/var/lib/serinth]
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  restart: unless-stopped

services:
  hub-0: {<<: *node, command: hub --config hub-0}
  hub-1: {<<: *node, command: hub --config hub-1}
  hub-2: {<<: *node, command: hub --config hub-2}
  aggregator-0: {<<: *node, command: aggregator --config aggregator-0}
  aggregator-1: {<<: *node, command: aggregator --config aggregator-1}
  aggregator-2: {<<: *node, command: aggregator --config aggregator-2}

  # Runs one command, such as init or cluster status.
  cli:
    <<: *node
    build: {context: .., dockerfile: deploy/Dockerfile}
    environment: {SERINTH_DIR: /var/lib/serinth}
    profiles: [cli]
    restart: "no"

volumes:
  cluster:
