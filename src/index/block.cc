#include "index/block.h"

namespace zonestore::lsm {
namespace {

// Also collects the hash of each index key.
bool validate_entries(const BlockContent& content, const BlockMetadata& metadata, std::vector<uint64_t>& name_hashes) {
  BlockReader reader;
  const Entry& entry = reader.get_entry();
  if (!reader.seek_first(content) || entry.key.name != metadata.first_name) return false;
  std::string name = metadata.first_name;
  name_hashes.push_back(hash_name(name));
  while (get_section(entry.key.position.kind) == get_section(metadata.last_position.kind)) {
    const Position position = entry.key.position;
    const Position last_position = entry.get_last_position();
    if (!reader.read_next()) {
      return !reader.has_failed() && name == metadata.last_name && last_position == metadata.last_position;
    }
    const int order = entry.key.name.compare(name);
    if (order < 0 || (order == 0 && entry.key.position <= position)) return false;
    if (order == 0) continue;
    name = entry.key.name;
    name_hashes.push_back(hash_name(name));
  }
  return false;
}

}  // namespace

Result<void> Block::set_content(Buffer bytes) {
  ZS_ASSIGN(BlockContent parsed, BlockContent::parse_block(std::move(bytes)));
  std::vector<uint64_t> name_hashes;
  if (!validate_entries(parsed, metadata, name_hashes)) {
    return make_error(ErrorCode::kCorruption,
                      "index block of size={} has a malformed entry or contradicts its directory", parsed.bytes.size());
  }
  content = std::move(parsed);
  filter = NameFilter(name_hashes);
  return {};
}

}  // namespace zonestore::lsm
