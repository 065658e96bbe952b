#include "index/block.h"

namespace zonestore::lsm {
namespace {

bool has_valid_entries(const BlockContent& content, const BlockMetadata& metadata) {
  BlockReader reader;
  const Entry& entry = reader.get_entry();
  if (!reader.seek_first(content) || entry.key.name != metadata.first_name) return false;
  std::string name = metadata.first_name;
  while (get_section(entry.key.position.kind) == get_section(metadata.last_position.kind)) {
    const Position position = entry.key.position;
    const Position last_position = entry.get_last_position();
    if (!reader.read_next()) {
      return !reader.has_failed() && name == metadata.last_name && last_position == metadata.last_position;
    }
    const int order = entry.key.name.compare(name);
    if (order < 0 || (order == 0 && entry.key.position <= position)) return false;
    if (order > 0) name = entry.key.name;
  }
  return false;
}

}  // namespace

Result<void> Block::set_content(Buffer bytes) {
  ZS_ASSIGN(BlockContent parsed, BlockContent::parse_block(std::move(bytes)));
  if (!has_valid_entries(parsed, metadata)) {
    return make_error(ErrorCode::kCorruption,
                      "index block of size={} has a malformed entry or contradicts its directory", parsed.bytes.size());
  }
  content = std::move(parsed);
  return {};
}

}  // namespace zonestore::lsm
