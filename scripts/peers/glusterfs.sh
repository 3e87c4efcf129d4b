#!/usr/bin/env bash
# shellcheck disable=SC1091,SC2016,SC2154 # common.sh sets the variables; inner shells expand their own.
# GlusterFS on 127.0.0.2: one glusterd, SERVER_COUNT brick processes and MOUNT_COUNT mounts. Requires root.
# Environment: LAYOUT ("replica 2"; also "disperse 6 redundancy 2" or "disperse 10 redundancy 2").
# SERVER_COUNT must be a multiple of the replica or disperse count.
# The CLI does not accept 127.0.0.1 as a brick host.
source "$(dirname "$0")/common.sh"

run_gluster() { gluster --mode=script --glusterd-sock="$directory/glusterd.sock" --log-file="$directory/log/cli.log" "$@"; }

start_cluster() {
  local index option bricks=()
  mkdir -p state brick run
  cat >glusterd.vol <<CONFIG
volume management
    type mgmt/glusterd
    option working-directory $directory/state
    option run-directory $directory/pid
    option glusterd-sockfile $directory/glusterd.sock
    option transport-type socket
    option transport.address-family inet
    option transport.socket.bind-address 127.0.0.2
    option transport.socket.listen-port 24007
    option ping-timeout 0
end-volume
CONFIG
  # The log and socket directories of bricks are compiled in; a private mount namespace redirects them.
  # Some bricks open a wildcard UDP socket; a private network namespace confines it to loopback.
  mkdir -p /var/run/gluster
  start_process glusterd unshare --mount --net sh -c \
    'ip link set lo up && mount --bind "$0/log" /var/log/glusterfs && mount --bind "$0/run" /var/run/gluster &&
     exec glusterd --no-daemon --volfile="$0/glusterd.vol"' "$directory"
  wait_until 60 run_gluster volume list
  for ((index = 0; index < server_count; index++)); do bricks+=("127.0.0.2:$directory/brick/$index"); done
  {
    # shellcheck disable=SC2086 # LAYOUT is a list of arguments.
    run_gluster volume create burst ${LAYOUT:-replica 2} "${bricks[@]}" force
    for option in "client.event-threads 4" "server.event-threads 4" "performance.client-io-threads on" \
      "cluster.lookup-optimize on" "performance.flush-behind off" "storage.reserve 0"; do
      # shellcheck disable=SC2086 # option is a name and a value.
      run_gluster volume set burst $option
    done
    run_gluster volume start burst
  } >log/setup.out
  for ((index = 0; index < mount_count; index++)); do
    start_process "mount.$index" nsenter --net --target "$(<pid/glusterd.pid)" \
      glusterfs --no-daemon --volfile-server=127.0.0.2 --volfile-id=burst \
      --log-file="$directory/log/mount.$index.log" --log-level=WARNING "$directory/mnt/$index"
  done
  wait_for_mounts
}

run_command "$@"
