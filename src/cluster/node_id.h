#pragma once

#include <algorithm>
#include <boost/crc.hpp>
#include <cstdint>
#include <string_view>

namespace zonestore {

// A node's id follows from its name, so the target ids in segment tables stay valid when etcd is rebuilt. Ids are
// sparse and never 0. The controller refuses a name whose id another node has.
inline uint32_t compute_node_id(std::string_view name) {
  boost::crc_32_type crc;
  crc.process_bytes(name.data(), name.size());
  return std::max<uint32_t>(crc.checksum(), 1);
}

}  // namespace zonestore
