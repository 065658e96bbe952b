# shellcheck shell=bash
# Sourced after common.sh. The upgrade tests run the previous release's real binary.

previous_release=0.3.0
previous_release_commit=8633cd7583728e6d8eabab43499925bfb8b07dc5

has_previous_release() {
  [[ -x build/zonestore-$previous_release ]] || git cat-file -e "$previous_release_commit^{commit}" 2>/dev/null
}

# Builds build/zonestore-VERSION once, from the repository's history, and keeps nothing else of that build.
build_previous_release() {
  local binary=build/zonestore-$previous_release source_directory=build/previous-release
  {
    flock 9
    [[ ! -x $binary ]] || return 0
    rm -rf "$source_directory"
    mkdir "$source_directory"
    git archive "$previous_release_commit" | tar --extract --directory "$source_directory"
    cmake -S "$source_directory" --preset release --log-level=WARNING -DZONESTORE_PROFILE=off \
      -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG' >/dev/null
    cmake --build "$source_directory/build/release" --parallel "$(get_job_count 1 "${mib_per_compiler:?}")" --target zonestore
    mv "$source_directory/build/release/bin/zonestore" "$binary"
    rm -r "$source_directory"
  } 9>build/previous-release.lock
}
