# shellcheck shell=bash
# Process management shared by the peer scripts. A peer script defines install_peer and
# start_peer, then calls dispatch_subcommand "$@".
# DATA_DIR is an absolute path. The servers inherit the caller's CPU affinity.
source "$(dirname "${BASH_SOURCE[0]}")/../../scripts/lib/common.sh"

PEER_PREFIX=$PWD/build/peers
ACCESS_KEY=$(openssl rand -hex 10)
SECRET_KEY=$(openssl rand -hex 20)
export AWS_EC2_METADATA_DISABLED=true

# install_conda_package DIRECTORY_NAME PACKAGE_SPEC
install_conda_package() {
  install_packages curl
  [[ -d $PEER_PREFIX/$1/bin ]] || micromamba create -y -p "$PEER_PREFIX/$1" -c conda-forge "$2"
}

# Prints the start time of PID in clock ticks, or nothing if PID has exited.
get_start_time() {
  awk '$3 != "Z" || $20 > 1 { print $22 }' "/proc/$1/stat" 2>/dev/null || true
}

# start_process NAME COMMAND...: records the pid and its start time, which detects pid reuse.
start_process() {
  local name=$1
  shift
  nohup "$@" >"$data_directory/logs/$name.log" 2>&1 </dev/null &
  echo "$! $(get_start_time $!)" >"$data_directory/pids/$name.pid"
  disown
}

# Prints the recorded pids that are still running, one per line.
list_pids() {
  local pid_file pid start_time
  for pid_file in "$data_directory"/pids/*.pid; do
    [[ -f $pid_file ]] || continue
    read -r pid start_time <"$pid_file"
    if [[ -n $start_time && $(get_start_time "$pid") == "$start_time" ]]; then echo "$pid"; fi
  done
}

has_no_processes() { [[ -z $(list_pids) ]]; }

# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
  local timeout_seconds=$1 deadline=$((SECONDS + $1))
  shift
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS >= deadline)); then
      echo "timeout after $timeout_seconds s: $* (logs: $data_directory/logs)" >&2
      return 1
    fi
    sleep 0.1
  done
}

# Sends SIGKILL, because a cluster is never restarted. The caller deletes DATA_DIR.
stop_peer() {
  local pid
  for pid in $(list_pids); do kill -KILL "$pid" 2>/dev/null || true; done
  wait_until 60 has_no_processes
}

exit_with_usage() {
  echo "usage: $0 install | start DATA_DIR | pids DATA_DIR | stop DATA_DIR" >&2
  exit 2
}

dispatch_subcommand() {
  if [[ ${1:-} == install ]]; then
    install_peer
    return
  fi
  (($# == 2)) || exit_with_usage
  data_directory=$(realpath -m "$2")
  case $1 in
    start)
      if [[ -n $(ls -A "$data_directory" 2>/dev/null) ]]; then
        echo "DATA_DIR must be empty or absent: $data_directory" >&2
        exit 1
      fi
      mkdir -p "$data_directory"/{logs,pids}
      cd "$data_directory"
      ulimit -n "$(ulimit -Hn)"
      trap stop_peer EXIT
      start_peer
      trap - EXIT
      echo "AWS_ACCESS_KEY_ID=$ACCESS_KEY"
      echo "AWS_SECRET_ACCESS_KEY=$SECRET_KEY"
      ;;
    pids) list_pids ;;
    stop) stop_peer ;;
    *) exit_with_usage ;;
  esac
}
