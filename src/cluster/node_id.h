#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace zonestore {

inline constexpr std::string_view kUnknownNodePrefix = "unknown-";

// The name of a target that holds replicas and has not registered since etcd was rebuilt.
inline std::string make_unknown_node_name(uint32_t node_id) { return fmt::format("{}{}", kUnknownNodePrefix, node_id); }
inline bool is_unknown_node_name(std::string_view name) { return name.starts_with(kUnknownNodePrefix); }

// A node's id follows from its name, so the target ids in segment tables stay valid when etcd is rebuilt. Ids are
// sparse and never 0. The controller refuses a name whose id another node has.
inline uint32_t compute_node_id(std::string_view name) {
  if (is_unknown_node_name(name)) {
    uint32_t node_id = 0;
    std::from_chars(name.data() + kUnknownNodePrefix.size(), name.data() + name.size(), node_id);
    if (node_id != 0) return node_id;
  }
  boost::crc_32_type crc;
  crc.process_bytes(name.data(), name.size());
  return std::max<uint32_t>(crc.checksum(), 1);
}

}  // namespace zonestore
