#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/log.h"

namespace zonestore {

// Each fuzzer defines it.
void fuzz_input(std::string_view input);

}  // namespace zonestore

// NOLINTNEXTLINE(misc-definitions-in-headers,readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  zonestore::fuzz_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
