#!/usr/bin/env bash
# Ceph on loopback: 1 monitor, 1 manager, 6 BlueStore OSDs on sparse files, 2 RGW gateways.
# Every pool has size 3. OSD_SIZE_GIB (default 6) is the size of each block file.
source "$(dirname "$0")/common.sh"

OSD_SIZE_GIB=${OSD_SIZE_GIB:-6}
GATEWAY_PORTS=(18001 18002)
# Upstream builds link tcmalloc; the Debian build uses glibc malloc.
ALLOCATOR_COMMAND=(env LD_PRELOAD=libtcmalloc_minimal.so.4
  TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES=134217728)

install_peer() {
  install_packages ceph-common ceph-mgr ceph-mon ceph-osd curl libtcmalloc-minimal4 radosgw
}

write_configuration() {
  local cluster_id=$1 subsystem
  cat <<CONFIGURATION
[global]
fsid = $cluster_id
mon_host = [v2:127.0.0.1:18010]
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_port_min = 18100
ms_bind_port_max = 18299
ms_bind_msgr1 = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
ms_mon_client_mode = crc
ms_mon_service_mode = crc
ms_mon_cluster_mode = crc
run_dir = $data_directory/run
admin_socket = $data_directory/run/\$name.asok
crash_dir = $data_directory/run
log_file = $data_directory/logs/\$name.ceph.log
mon_cluster_log_file = $data_directory/logs/cluster.log
mon_cluster_log_file_level = info
mon_data = $data_directory/mon
mgr_data = $data_directory/mgr
mgr_initial_modules = iostat
osd_data = $data_directory/osd\$id
osd_objectstore = bluestore
# All OSDs share one host, so the OSD is the failure domain.
osd_crush_chooseleaf_type = 0
mon_osd_reporter_subtree_level = osd
osd_pool_default_size = 3
osd_pool_default_pg_autoscale_mode = off
bluestore_block_create = true
bluestore_block_size = $((OSD_SIZE_GIB << 30))
# Select the SSD defaults explicitly: a file has no rotational flag.
bluestore_debug_enforce_settings = ssd
# Fewer threads than the defaults, because 8 daemons share 16 cores.
osd_op_num_shards = ${OSD_SHARD_COUNT:-3}
osd_op_num_threads_per_shard = ${OSD_THREADS_PER_SHARD:-1}
ms_async_op_threads = ${MESSENGER_THREAD_COUNT:-2}
rgw_thread_pool_size = ${GATEWAY_THREAD_COUNT:-128}
rgw_data = $data_directory/run
rgw_enable_ops_log = false
rgw_enable_usage_log = false
rgw_dynamic_resharding = false
rgw_override_bucket_index_max_shards = 61
CONFIGURATION
  for subsystem in asok auth bdev bluefs bluestore context crush finisher heartbeatmap lockdep \
    mgr mgrc mon monc ms objclass objecter optracker osd paxos perfcounter rados rgw rocksdb \
    throttle timer tp; do
    echo "debug_$subsystem = 0/0"
  done
}

start_osd() {
  local osd_index=$1 osd_uuid
  osd_uuid=$(</proc/sys/kernel/random/uuid)
  mkdir "osd$osd_index"
  ceph osd new "$osd_uuid" "$osd_index"
  ceph-osd -i "$osd_index" --mkfs --osd-uuid "$osd_uuid" --no-mon-config
  start_process "storage$osd_index" "${ALLOCATOR_COMMAND[@]}" ceph-osd -f -i "$osd_index"
}

wait_for_jobs() {
  local job_pid
  for job_pid in $(jobs -p); do wait "$job_pid"; done
}

are_osds_up() { [[ $(ceph osd stat) == *" 6 up"* ]]; }

are_placement_groups_clean() { [[ $(ceph pg stat) =~ pgs:\ [0-9]+\ active\+clean\; ]]; }

start_cluster() {
  local cluster_id osd_index pool port
  cluster_id=$(</proc/sys/kernel/random/uuid)
  mkdir run mon mgr
  write_configuration "$cluster_id" >"$CEPH_CONF"
  monmaptool --create --fsid "$cluster_id" --addv a '[v2:127.0.0.1:18010]' monmap
  ceph-mon -i a --mkfs --monmap monmap
  start_process mon ceph-mon -f -i a --public-addr v2:127.0.0.1:18010
  wait_until 30 ceph --connect-timeout 5 status
  start_process mgr ceph-mgr -f -i a
  for osd_index in {0..5}; do start_osd "$osd_index" & done
  wait_for_jobs
  wait_until 60 are_osds_up
  for pool in .rgw.root:4 default.rgw.{control,meta,log,buckets.non-ec}:4 \
    default.rgw.buckets.index:64 default.rgw.buckets.data:128; do
    ceph osd pool create "${pool%:*}" "${pool#*:}" &
  done
  wait_for_jobs
  timeout 60 radosgw-admin user create --uid peer --display-name peer \
    --access-key "$ACCESS_KEY" --secret-key "$SECRET_KEY"
  for port in "${GATEWAY_PORTS[@]}"; do
    start_process "gateway$port" "${ALLOCATOR_COMMAND[@]}" radosgw -f -n "client.rgw.$port" \
      --rgw-frontends "beast endpoint=127.0.0.1:$port tcp_nodelay=1"
  done
  for port in "${GATEWAY_PORTS[@]}"; do wait_until 60 curl -fsm 5 "http://127.0.0.1:$port/"; done
  wait_until 60 are_placement_groups_clean
}

start_peer() {
  export CEPH_CONF=$data_directory/ceph.conf
  echo "setup log: $data_directory/logs/setup.log" >&2
  start_cluster >logs/setup.log 2>&1
  echo "ENDPOINTS=http://127.0.0.1:${GATEWAY_PORTS[0]},http://127.0.0.1:${GATEWAY_PORTS[1]}"
}

dispatch_subcommand "$@"
