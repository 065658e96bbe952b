#!/bin/bash
# Usage: tests/fuzz/run.sh NAME [SECONDS]
# Runs NAME_fuzzer under ASan and UBSan, then replaces corpus/NAME.tar.xz by the minimized corpus. An input that fails
# is saved as build/fuzz/crash-*.
set -euo pipefail
cd "$(dirname "$0")/../.."
name=${1:?usage: tests/fuzz/run.sh NAME [SECONDS]}
fuzzer=build/fuzz/bin/${name}_fuzzer
corpus_directory=build/fuzz/tests/fuzz/$name
minimized_directory=$(mktemp --directory)
trap 'rm -r "$minimized_directory"' EXIT

cmake --preset asan -B build/fuzz -DZONESTORE_SANITIZERS=address,undefined,fuzzer-no-link
cmake --build build/fuzz --target "${name}_fuzzer"
"$fuzzer" -max_total_time="${2:-60}" -max_len=2048 -timeout=10 -artifact_prefix=build/fuzz/ "$corpus_directory"
"$fuzzer" -merge=1 -use_counters=0 "$minimized_directory" "$corpus_directory"
tar --create --xz --sort=name --mtime=@0 --file "tests/fuzz/corpus/$name.tar.xz" --directory "$minimized_directory" .
