// The input, with a valid checksum trailer, is decoded as a checkpoint's state, a table directory and an index block.
#include "fuzz/fuzz_target.h"
#include "index/block_reader.h"
#include "index/metadata_format.h"

namespace zonestore {

void fuzz_input(std::string_view input) {
  std::string bytes(input);
  lsm::append_trailer(bytes);
  const auto usage = std::make_shared<lsm::BlockUsage>();
  std::vector<lsm::TableReference> references;
  std::ignore = lsm::decode_state(bytes, {}, usage, references);
  lsm::Table table{.directory = std::make_shared<lsm::StoredRecords>(usage, std::vector<RecordLocation>(1))};
  std::ignore = lsm::decode_directory(bytes, usage, table);

  const auto content = lsm::BlockContent::parse_block(Buffer::copy_from(bytes));
  lsm::BlockReader reader;
  size_t entry_count = 0;
  for (bool has_entry = content && reader.seek_first(*content); has_entry; has_entry = reader.read_next()) {
    ZS_CHECK(++entry_count <= input.size());
  }
}

}  // namespace zonestore
