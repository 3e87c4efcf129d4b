#!/usr/bin/env bash
# shellcheck disable=SC1091,SC2016,SC2154 # common.sh sets the variables; inner shells expand their own.
# MooseFS on 127.0.0.1: one master, SERVER_COUNT chunkservers (goal 2) and MOUNT_COUNT mounts.
# Environment: HDD_FSYNC_BEFORE_CLOSE (1; package default 0), CHANGELOG_SAVE_MODE (0, the package default).
source "$(dirname "$0")/common.sh"

# TCP state 01 is ESTABLISHED; 24CC is the master's chunkserver port, 9420.
has_all_chunkservers() { (($(grep -cE '^ *[0-9]+: 0100007F:24CC [0-9A-F:]+ 01' /proc/net/tcp) >= server_count)); }

start_cluster() {
  local index common_options
  common_options=$(printf '%s\n' "WORKING_USER = $(id -un)" "WORKING_GROUP = $(id -gn)" "NICE_LEVEL = 0" "DISABLE_OOM_KILLER = 0")
  mkdir master
  printf 'MFSM NEW' >master/metadata.mfs
  echo '127.0.0.0/8 / rw,alldirs,admin,maproot=0:0' >exports.cfg
  : >topology.cfg
  # MooseFS does not accept 127.0.0.0/8 as a peer address. Every socket binds to 127.0.0.1, and
  # MASTER_HOST and REMAP_* name peers as 0.0.0.0, which Linux connects to 127.0.0.1.
  cat >master.cfg <<CONFIG
$common_options
DATA_PATH = $directory/master
EXPORTS_FILENAME = $directory/exports.cfg
TOPOLOGY_FILENAME = $directory/topology.cfg
MATOML_LISTEN_HOST = 127.0.0.1
MATOCS_LISTEN_HOST = 127.0.0.1
MATOCL_LISTEN_HOST = 127.0.0.1
REMAP_BITS = 32
REMAP_SOURCE_IP_CLASS = 127.0.0.1
REMAP_DESTINATION_IP_CLASS = 0.0.0.0
CHANGELOG_SAVE_MODE = ${CHANGELOG_SAVE_MODE:-0}
CONFIG
  start_process master mfsmaster -f -c "$directory/master.cfg"
  wait_until 60 is_listening 127.0.0.1 9421
  for ((index = 0; index < server_count; index++)); do
    mkdir -p "chunkserver/$index/disk"
    echo "$directory/chunkserver/$index/disk" >"chunkserver/$index/hdd.cfg"
    cat >"chunkserver/$index/chunkserver.cfg" <<CONFIG
$common_options
DATA_PATH = $directory/chunkserver/$index
HDD_CONF_FILENAME = $directory/chunkserver/$index/hdd.cfg
HDD_FSYNC_BEFORE_CLOSE = ${HDD_FSYNC_BEFORE_CLOSE:-1}
HDD_TEST_SPEED = 0
MASTER_HOST = 0.0.0.0
BIND_HOST = 127.0.0.1
CSSERV_LISTEN_HOST = 127.0.0.1
CSSERV_LISTEN_PORT = $((12000 + index))
CONFIG
    start_process "chunkserver.$index" mfschunkserver -f -c "$directory/chunkserver/$index/chunkserver.cfg"
  done
  wait_until 120 has_all_chunkservers
  for ((index = 0; index < mount_count; index++)); do
    start_process "mount.$index" mfsmount "$directory/mnt/$index" -f -H 127.0.0.1 -B 127.0.0.1 \
      -o mfsnice=0,mfsallowoomkiller,mfsnoxattrs
  done
  wait_for_mounts
  mfssetgoal 2 mnt/0 >log/setup.out
}

run_command "$@"
