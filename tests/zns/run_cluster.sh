#!/bin/sh
# Runs a verified workload on one target for each ZNS namespace, and kills and restarts targets under it.
# With six targets, the data is coded with 2+2.
set -eu
cd /tmp
trap '[ $? -eq 0 ] || tail -n 15 ./*.log' EXIT
export ZONESTORE_CLUSTER_SECRET=cluster-secret-of-the-zns-test-guest
export ZONESTORE_ACCESS_KEY_ID=admin ZONESTORE_SECRET_ACCESS_KEY=secret-access-key-of-the-zns-test
export AWS_ACCESS_KEY_ID=$ZONESTORE_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY=$ZONESTORE_SECRET_ACCESS_KEY
export AWS_EC2_METADATA_DISABLED=true
: >defaults.toml
target_count=$(find /dev -name 'zns-test-*' | wc -l)
indexes=$(seq 0 $((target_count - 1)))

start_target() {
  zonestore target --name "target-$1" --failure-domain "rack-$1" --backend zns --drives "/dev/zns-test-$1,/dev/absent" \
    --listen "127.0.0.1:720$1" --metrics-listen "127.0.0.1:730$1" >>"target-$1.log" 2>&1 &
  echo $! >"target-$1.pid"
}

restart_target() {
  kill -KILL "$(cat "target-$1.pid")"
  wait "$(cat "target-$1.pid")" || true
  start_target "$1"
}

wait_until_healthy() {
  deadline=$(($(date +%s) + 300))
  until zonestore status --config defaults.toml --json 2>status.log | grep -q '"health": *"ok"'; do
    if [ "$(date +%s)" -ge "$deadline" ]; then
      zonestore status --config defaults.toml
      exit 1
    fi
    sleep 1
  done
}

etcd --data-dir etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379 \
  --listen-peer-urls http://127.0.0.1:2380 --initial-advertise-peer-urls http://127.0.0.1:2380 \
  --initial-cluster default=http://127.0.0.1:2380 >etcd.log 2>&1 &
# An emulated etcd may need longer to start than one attempt waits.
for _ in $(seq 10); do zonestore init --config defaults.toml && break; done
zonestore controller >controller.log 2>&1 &
for index in $indexes; do start_target "$index"; done
zonestore gateway --chunk-cache-size 0 >gateway.log 2>&1 &
wait_until_healthy
if [ "$target_count" -eq 6 ]; then
  # The cluster is healthy before its last target has registered.
  for _ in $(seq 60); do
    if zonestore coding 2+2 --config defaults.toml; then break; fi
    sleep 1
  done
fi

# The load writes 3 x 3 x 56 MiB, which exceeds the capacity of 384 MiB, so it ends only if GC resets zones.
zonestore bench fleet --endpoints http://127.0.0.1:9000 --live-bytes 56MiB --warmup 2 --duration 3 --threads 1 \
  --connections 8 --deletion random --attempt-timeout 30 --request-timeout 300 --history history >bench.log 2>&1 &
bench_pid=$!
until grep -q '^warmup' bench.log; do
  kill -0 $bench_pid
  sleep 1
done
restart_target 0
restart_target 1
wait $bench_pid
grep -v '^\(fill\|warmup\) ' bench.log
zonestore bench check history --max-wait 0
wait_until_healthy
zonestore status --config defaults.toml --json | grep coded_user_bytes
for index in $indexes; do wget -q -O - "http://127.0.0.1:730$index/metrics" | grep written_bytes; done
