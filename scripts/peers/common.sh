#!/usr/bin/env bash
# shellcheck disable=SC2034 # The peer scripts use the variables.
# Shared functions of the peer scripts. The caller defines start_cluster and calls run_command "$@".
set -euo pipefail

# start_process NAME COMMAND...: runs COMMAND in the background and records its pid.
start_process() {
  local name=$1
  shift
  setsid "$@" </dev/null >"$directory/log/$name.out" 2>&1 &
  echo $! >"$directory/pid/$name.pid"
}

# wait_until TIMEOUT_SECONDS COMMAND...: polls COMMAND until it succeeds.
wait_until() {
  local timeout_seconds=$1 deadline=$((SECONDS + $1))
  shift
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS >= deadline)); then
      echo "timeout after $timeout_seconds s waiting for '$*'; see $directory/log" >&2
      return 1
    fi
    sleep 0.2
  done
}

is_listening() { (: <"/dev/tcp/$1/$2"); }

wait_for_mounts() {
  local index
  for ((index = 0; index < mount_count; index++)); do
    wait_until 60 mountpoint -q "$directory/mnt/$index"
  done
}

# Prints each recorded pid whose command line still refers to the cluster directory,
# so that a reused pid is never signalled.
list_running_pids() {
  local pid_file pid
  find "$directory/pid" -name '*.pid' | while read -r pid_file; do
    pid=$(<"$pid_file")
    if grep -qsaF "$directory/" "/proc/$pid/cmdline"; then echo "$pid"; fi
  done
}

has_no_running_pids() { [[ -z $(list_running_pids) ]]; }

# Clusters are disposable: processes receive SIGKILL and the directory cannot be restarted.
stop_cluster() {
  local mount_point
  for mount_point in "$directory"/mnt/*; do umount -c -l "$mount_point" 2>/dev/null || true; done
  list_running_pids | xargs -r kill -KILL 2>/dev/null || true
  wait_until 120 has_no_running_pids
}

run_command() {
  if [[ ${1:-} == start && $# == 4 ]]; then
    directory=$(realpath -m "$2") server_count=$3 mount_count=$4
    if [[ -e $directory/pid ]]; then
      echo "DIRECTORY $directory already contains a cluster; stop it and delete it first" >&2
      exit 1
    fi
    mkdir -p "$directory"/{log,pid} && cd "$directory"
    seq -f 'mnt/%g' 0 $((mount_count - 1)) | xargs mkdir -p
    ulimit -n "$(ulimit -Hn)"
    start_cluster
  elif [[ ${1:-} == stop && $# == 2 ]]; then
    directory=$(realpath -e "$2")
    stop_cluster
  else
    echo "usage: $0 start DIRECTORY SERVER_COUNT MOUNT_COUNT | stop DIRECTORY" >&2
    exit 2
  fi
}
