#!/usr/bin/env bash
# MinIO on loopback: 1 server with 6 drives, erasure coding with 4 data and 2 parity shards.
# This is not distributed mode: inside a container, MinIO rejects loopback peer addresses.
source "$(dirname "$0")/common.sh"

install_peer() { install_conda_package minio minio-server=2025.01.20.14.49.07; }

start_peer() {
  export MINIO_ROOT_USER=$ACCESS_KEY MINIO_ROOT_PASSWORD=$SECRET_KEY
  export MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off
  export MINIO_STORAGE_CLASS_STANDARD=EC:2 MINIO_SCANNER_SPEED=slowest
  # A larger heap reduces garbage collection CPU time.
  export GOGC=${GOGC:-400}
  mkdir drive{0..5}
  start_process server "$PEER_PREFIX/minio/bin/minio" server --quiet --address 127.0.0.1:18500 \
    --certs-dir "$data_directory/certificates" "$data_directory/drive{0...5}"
  wait_until 60 curl -fsm 2 http://127.0.0.1:18500/minio/health/cluster
  echo "ENDPOINTS=http://127.0.0.1:18500"
}

dispatch_subcommand "$@"
