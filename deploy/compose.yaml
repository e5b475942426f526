# One firm's validator. It uses the host's network, so `listen` in node.toml means what it says, and
# the folders of docs/operations.md, which must belong to user 7400.
#
#   docker compose -f deploy/compose.yaml up --detach

services:
  validator:
    image: tidelog
    build:
      context: ..
      dockerfile: deploy/Dockerfile
    network_mode: host
    volumes:
      - type: bind
        source: /etc/tidelog
        target: /etc/tidelog # writable, so that it can delete a former secret from its key file
      - type: bind
        source: /var/lib/tidelog
        target: /var/lib/tidelog
      - type: bind # holds `witness.folder`: leave it out if the bucket is the witness
        source: /mnt/tidelog-witness
        target: /mnt/tidelog-witness
    restart: unless-stopped
    stop_grace_period: 10s
    ulimits:
      nofile: 65536
      core: 0
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
