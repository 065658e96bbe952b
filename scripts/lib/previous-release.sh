# shellcheck shell=bash
# Sourced after common.sh. The upgrade tests run the real binaries of the releases that can share a cluster with this one.

declare -A release_commits=(
  [0.3.0]=8633cd7583728e6d8eabab43499925bfb8b07dc5
  [0.4.0]=9e1ae6bedcf5fb838a15d1e66a13a5757aa6c542
)

has_previous_releases() {
  local release
  for release in "${!release_commits[@]}"; do
    [[ -x build/zonestore-$release ]] || git cat-file -e "${release_commits[$release]}^{commit}" 2>/dev/null || return 1
  done
}

# Builds each build/zonestore-VERSION once, from the repository's history, and keeps nothing else of that build.
build_previous_releases() {
  local release source_directory=build/previous-release
  {
    flock 9
    for release in "${!release_commits[@]}"; do
      [[ ! -x build/zonestore-$release ]] || continue
      rm -rf "$source_directory"
      mkdir "$source_directory"
      git archive "${release_commits[$release]}" | tar --extract --directory "$source_directory"
      cmake -S "$source_directory" --preset release --log-level=WARNING -DZONESTORE_PROFILE=off \
        -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG' >/dev/null
      cmake --build "$source_directory/build/release" --parallel "$(get_job_count 1 "${mib_per_compiler:?}")" --target zonestore
      mv "$source_directory/build/release/bin/zonestore" "build/zonestore-$release"
      rm -r "$source_directory"
    done
  } 9>build/previous-release.lock
}
