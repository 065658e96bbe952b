#!/usr/bin/env bash
# SeaweedFS on loopback: 1 master, 6 volume servers, 1 filer, 1 S3 gateway.
# Replication 002 stores 3 copies of the data. Filer metadata is one local LevelDB store.
source "$(dirname "$0")/common.sh"

install_peer() { install_conda_package seaweedfs seaweedfs=4.18; }

# start_weed NAME COMMAND PORT OPTIONS...: the gRPC port is PORT + 100.
start_weed() {
  start_process "$1" "$PEER_PREFIX/seaweedfs/bin/weed" -logtostderr "$2" -ip=127.0.0.1 \
    -ip.bind=127.0.0.1 -port="$3" -port.grpc=$(($3 + 100)) "${@:4}"
}

is_master_leader() {
  [[ $(curl -fsm 2 http://127.0.0.1:18300/cluster/status) == *'"IsLeader":true'* ]]
}

are_volume_servers_registered() {
  (($(curl -fsm 2 http://127.0.0.1:18300/dir/status | grep -o '"Url"' | wc -l) == 6))
}

start_peer() {
  local master_address=127.0.0.1:18300.18400 server_index
  # A larger heap reduces garbage collection CPU time.
  export GOGC=${GOGC:-400}
  # More writable volumes increase write concurrency.
  printf '[master.volume_growth]\ncopy_3 = 16\n' >master.toml
  cat >s3.json <<CONFIGURATION
{"identities": [{"name": "peer", "actions": ["Admin", "Read", "Write", "List"],
  "credentials": [{"accessKey": "$ACCESS_KEY", "secretKey": "$SECRET_KEY"}]}]}
CONFIGURATION
  mkdir master filer volume{0..5}
  start_weed master master 18300 -mdir=master -peers=none -defaultReplication=002 -telemetry=false
  wait_until 60 is_master_leader
  for server_index in {0..5}; do
    start_weed "storage$server_index" volume $((18310 + server_index)) \
      -dir="volume$server_index" -max=100 -master="$master_address" -hasSlowRead=false
  done
  wait_until 60 are_volume_servers_registered
  start_weed filer filer 18301 -master="$master_address" -defaultStoreDir=filer \
    -defaultReplicaPlacement=002 -localSocket="$data_directory/filer.sock"
  wait_until 60 curl -fsm 2 http://127.0.0.1:18301/
  start_process gateway "$PEER_PREFIX/seaweedfs/bin/weed" -logtostderr s3 -ip.bind=127.0.0.1 \
    -port=18302 -port.grpc=18402 -port.iceberg=0 -filer=127.0.0.1:18301.18401 \
    -config=s3.json -localSocket="$data_directory/s3.sock"
  wait_until 60 curl -sm 2 http://127.0.0.1:18302/
  # Checks the write path. The first write to a new bucket can still block for about 15 s.
  wait_until 60 curl -fsm 30 -T master.toml http://127.0.0.1:18301/readiness_probe
  echo "ENDPOINTS=http://127.0.0.1:18302"
}

dispatch_subcommand "$@"
