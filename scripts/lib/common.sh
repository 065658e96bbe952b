# shellcheck shell=bash
# Sourced by every script. Changes to the repository root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
export PATH=$PATH:/usr/sbin:/sbin
mib_per_compiler=1024

# Prints the number of parallel jobs that the cores and the available memory allow; at least 1.
get_job_count() {
  local cores_per_job=$1 mib_per_job=$2 by_cores by_memory
  by_cores=$(($(nproc) / cores_per_job))
  by_memory=$(($(awk '/^MemAvailable/ { print $2 }' /proc/meminfo) / 1024 / mib_per_job))
  local count=$((by_cores < by_memory ? by_cores : by_memory))
  echo $((count > 0 ? count : 1))
}

# Installs those of the named Debian packages that are missing.
install_packages() {
  local package missing=()
  for package in "$@"; do
    [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}"
  if ((EUID == 0)); then
    scripts/lib/install-packages "${missing[@]}"
  else
    sudo scripts/lib/install-packages "${missing[@]}"
  fi
}

# Installs what the build and `zonestore cluster up` need.
install_build_packages() {
  install_packages ccache clang-19 cmake etcd-client etcd-server libabsl-dev libboost1.81-dev libclang-rt-19-dev \
    libcli11-dev libfmt-dev libgmock-dev libgtest-dev libipsec-mb-dev libisal-dev libmimalloc-dev libnvme-dev \
    libprotobuf-dev libpugixml-dev libspdlog-dev libssl-dev libtomlplusplus-dev liburing-dev libutf8proc-dev \
    libxxhash-dev lld-19 llvm-19 mold ninja-build nlohmann-json3-dev openssl patch pkg-config prometheus-cpp-dev \
    protobuf-compiler zlib1g-dev
}

# Usage: build_targets PRESET TARGET...
# Locks the build directory, which Ninja does not.
build_targets() {
  local preset=$1
  shift
  mkdir -p "build/$preset"
  {
    flock 9
    cmake --preset "$preset" --log-level=WARNING >/dev/null
    cmake --build --preset "$preset" --parallel "$(get_job_count 1 "$mib_per_compiler")" --target "$@"
  } 9<"build/$preset"
}
