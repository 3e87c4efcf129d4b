#!/usr/bin/env bash
# shellcheck disable=SC1091,SC2016,SC2154 # common.sh sets the variables; inner shells expand their own.
# CephFS on 127.0.0.1: one monitor, SERVER_COUNT BlueStore OSDs on sparse files (2 replicas),
# MDS_COUNT (8) active metadata servers and MOUNT_COUNT ceph-fuse mounts.
# No manager daemon runs, so there is no telemetry module and no PG autoscaler.
source "$(dirname "$0")/common.sh"

has_all_osds() { [[ $(ceph osd stat -f json | jq .num_up_osds) == "$server_count" ]]; }
has_all_mds() { [[ $(ceph fs dump | grep -c up:active) == "$mds_count" ]]; }

start_osd() {
  local uuid
  uuid=$(</proc/sys/kernel/random/uuid)
  mkdir -p "osd/$1"
  ceph osd new "$uuid" "$1"
  ceph-osd -c "$CEPH_CONF" -i "$1" --mkfs --osd-uuid "$uuid"
  start_process "osd.$1" ceph-osd -f -c "$CEPH_CONF" -i "$1"
}

start_cluster() {
  local index mds_count=${MDS_COUNT:-8} fsid monitor='[v2:127.0.0.1:3300]'
  if is_listening 127.0.0.1 3300 2>/dev/null; then
    echo "port 3300 is in use; stop the other Ceph monitor first" >&2
    return 1
  fi
  fsid=$(</proc/sys/kernel/random/uuid)
  export CEPH_CONF=$directory/ceph.conf
  mkdir -p mon run
  cat >"$CEPH_CONF" <<CONFIG
[global]
fsid = $fsid
mon_host = $monitor
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_msgr1 = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
run_dir = $directory/run
crash_dir = $directory/run
admin_socket = $directory/run/\$name.\$pid.asok
log_file = $directory/log/\$name.log
mon_cluster_log_file = $directory/log/cluster.log
mon_data = $directory/mon
mon_data_avail_crit = 1
osd_data = $directory/osd/\$id
mds_data = $directory/run
osd_pool_default_size = 2
osd_pool_default_min_size = 2
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
paxos_propose_interval = 0.1
bluestore_block_size = 21474836480
# The virtual disk reports itself as rotational; use the SSD defaults.
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 4
osd_op_num_threads_per_shard = 2
osd_memory_target = 2147483648
mds_cache_memory_limit = 8589934592
debug_ms = 0/0
debug_osd = 0/0
debug_bluestore = 0/0
debug_bluefs = 0/0
debug_rocksdb = 0/0
debug_mds = 0/0
debug_client = 0/0
CONFIG
  monmaptool --create --addv a "$monitor" --fsid "$fsid" monmap >log/setup.out
  ceph-mon -c "$CEPH_CONF" -i a --mkfs --monmap monmap
  start_process mon ceph-mon -f -c "$CEPH_CONF" -i a
  wait_until 60 is_listening 127.0.0.1 3300
  local setup_pids=() pid
  for ((index = 0; index < server_count; index++)); do
    start_osd "$index" >>log/setup.out 2>&1 &
    setup_pids+=($!)
  done
  for pid in "${setup_pids[@]}"; do wait "$pid"; done
  for ((index = 0; index < mds_count; index++)); do
    start_process "mds.$index" ceph-mds -f -c "$CEPH_CONF" -i "m$index"
  done
  wait_until 120 has_all_osds
  {
    ceph osd pool create metadata 64
    ceph osd pool create data 256
    ceph fs new burst metadata data
    ceph fs set burst max_mds "$mds_count"
  } >>log/setup.out 2>&1
  wait_until 120 has_all_mds
  for ((index = 0; index < mount_count; index++)); do
    start_process "mount.$index" ceph-fuse -f -c "$CEPH_CONF" "$directory/mnt/$index"
  done
  wait_for_mounts
  # Distributed ephemeral pinning spreads the subdirectories of data/ over the MDS ranks.
  mkdir mnt/0/data
  setfattr -n ceph.dir.pin.distributed -v 1 mnt/0/data
}

run_command "$@"
