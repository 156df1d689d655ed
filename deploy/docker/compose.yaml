# One operator's hub and a node. docs/runbooks/install.md shows how to initialize their volumes.
name: zoweave

x-common: &common
  build:
    context: ../..
    dockerfile: deploy/docker/Dockerfile
  restart: unless-stopped
  stop_grace_period: 30s
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits:
    core: 0
    nofile: 524288

services:
  hub:
    <<: *common
    command: [hub, run, .]
    environment:
      ZOWEAVE_ADMIN_LISTEN: 0.0.0.0:7411
    ports: ["7410:7410", "127.0.0.1:7411:7411"]
    volumes: ["hub:/var/lib/zoweave"]
    healthcheck:
      test: [CMD, zoweave, hub, status, .]

  node:
    <<: *common
    command: [node, run, .]
    # Compose stops the node first, so that the hub records its detach.
    depends_on: [hub]
    environment:
      ZOWEAVE_LISTEN: 0.0.0.0:7400
      ZOWEAVE_NODE: /var/lib/zoweave
    ports: ["127.0.0.1:7400:7400"]
    volumes: ["node:/var/lib/zoweave"]
    healthcheck:
      test: [CMD, zoweave, node, status]

volumes:
  hub:
  node:
