#!/usr/bin/env bash
# shellcheck disable=SC1091,SC2016,SC2154 # common.sh sets the variables; inner shells expand their own.
# SeaweedFS on 127.0.0.1: one master, SERVER_COUNT volume servers, filers and MOUNT_COUNT mounts.
# Environment: FSYNC (true), FILER_COUNT (2), VOLUME_COUNT (2 per server), CHUNK_SIZE_MB (1).
# weed must be on PATH.
source "$(dirname "$0")/common.sh"

has_all_volume_servers() {
  [[ $(curl -s --noproxy '*' "http://$master/dir/status" | grep -o '"Url"' | wc -l) == "$server_count" ]]
}

start_cluster() {
  local index filer_count=${FILER_COUNT:-2} master=127.0.0.1:9333
  mkdir -p master tmp
  export TMPDIR=$directory/tmp
  start_process master weed -logtostderr master -ip=127.0.0.1 -port=9333 -peers=none -telemetry=false \
    -mdir="$directory/master" -defaultReplication=001
  wait_until 60 is_listening 127.0.0.1 19333
  for ((index = 0; index < server_count; index++)); do
    mkdir -p "volume/$index"
    start_process "volume.$index" weed -logtostderr volume -ip=127.0.0.1 -port=$((11000 + index)) \
      -master="$master" -dir="$directory/volume/$index" -max=32
  done
  wait_until 120 has_all_volume_servers
  curl -sf --noproxy '*' "http://$master/vol/grow?replication=001&count=${VOLUME_COUNT:-$((2 * server_count))}" >log/grow.out
  for ((index = 0; index < filer_count; index++)); do
    mkdir -p "filer/$index"
    start_process "filer.$index" weed -logtostderr filer -ip=127.0.0.1 -port=$((8800 + index)) -master="$master" \
      -defaultStoreDir="$directory/filer/$index" -localSocket="$directory/filer/$index.sock" \
      -defaultReplicaPlacement=001
    wait_until 60 is_listening 127.0.0.1 $((18800 + index))
  done
  if [[ ${FSYNC:-true} == true ]]; then
    echo "fs.configure -locationPrefix=/ -replication=001 -fsync -apply" |
      weed shell -master="$master" -filer=127.0.0.1:8800 >log/configure.out 2>&1
  fi
  for ((index = 0; index < mount_count; index++)); do
    mkdir -p "cache/$index"
    start_process "mount.$index" weed -logtostderr mount -filer=127.0.0.1:$((8800 + index % filer_count)) \
      -dir="$directory/mnt/$index" -cacheDir="$directory/cache/$index" -localSocket="$directory/cache/$index.sock" \
      -replication=001 -chunkSizeLimitMB="${CHUNK_SIZE_MB:-1}" -cacheCapacityMB=0 -disableXAttr
  done
  wait_for_mounts
}

run_command "$@"
