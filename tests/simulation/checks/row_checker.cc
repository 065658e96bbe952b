#include "simulation/checks/row_checker.h"

#include <fmt/core.h>

#include "format/binary_layout.h"
#include "format/row_codec.h"
#include "support/reference_code.h"

namespace zonestore::simulation {
namespace {

// Whether the loss of `lost_domains` and of `added_count` others can leave no row with data_count members.
bool can_destroy_rows(std::set<size_t>& lost_domains, std::span<const RowHolders> rows, size_t added_count) {
  for (const RowHolders& row : rows) {
    std::set<uint32_t> members;
    std::set<size_t> domains;
    for (const auto& [member_index, domain] : row.members_and_domains) {
      if (lost_domains.contains(domain)) continue;
      members.insert(member_index);
      domains.insert(domain);
    }
    if (members.size() < row.data_count) continue;
    return added_count > 0 && std::ranges::any_of(domains, [&](size_t domain) {
             lost_domains.insert(domain);
             const bool is_destroyed = can_destroy_rows(lost_domains, rows, added_count - 1);
             lost_domains.erase(domain);
             return is_destroyed;
           });
  }
  return true;
}

}  // namespace

std::optional<std::string> RowChecker::add_record(const pb::ReplicaHeader& header, const RecordView& record) {
  const RecordFields& fields = record.envelope.fields;
  const uint32_t data_count = header.coding().data_count();
  const RowId row_id{header.segment_id(), fields.record_number};
  const auto describe = [&](uint32_t member_index, std::string_view problem) {
    return fmt::format("row={} of member_index={} in segment_id={:x} {}", row_id.row_index, member_index,
                       row_id.segment_id, problem);
  };
  const bool is_data = header.member_index() < data_count;
  Cells cells{std::string(record.metadata), std::string(record.payload)};
  if (is_data) {
    const uint64_t checksum = compute_record_checksum(row_id.segment_id, header.member_index(), row_id.row_index,
                                                      hash_record_content(fields, record.metadata));
    cells.header.insert(0, view_bytes(fields)).insert(0, view_bytes(checksum));
  }

  Row& row = rows_[row_id];
  if (const auto [entry, is_new] = row.members.try_emplace(header.member_index(), cells); !is_new) {
    if (entry->second == cells) return std::nullopt;
    return describe(header.member_index(), "differs between two replicas");
  }
  if (is_data) {
    row.verified_members.insert(header.member_index());
    std::vector<RowId>& row_ids = rows_by_chunk_[{fields.payload_crc32c, fields.payload_length}];
    if (std::ranges::count(row_ids, row_id) == 0) row_ids.push_back(row_id);
  }
  const auto first_parity = row.members.lower_bound(data_count);
  if (std::distance(row.members.begin(), first_parity) < data_count) return std::nullopt;
  for (auto parity = first_parity; parity != row.members.end(); ++parity) {
    if (row.verified_members.contains(parity->first)) continue;
    if (!decodes_to_data(row, data_count, parity->first)) return describe(parity->first, "does not decode to its data");
    row.verified_members.insert(parity->first);
  }
  return std::nullopt;
}

// Any data_count members that each pass this yield the row, because the unit tests decode from every such set.
bool RowChecker::decodes_to_data(const Row& row, uint32_t data_count, uint32_t parity_index) {
  const uint32_t erased_index = parity_index % data_count;
  return std::ranges::all_of(std::array{&Cells::header, &Cells::payload}, [&](std::string Cells::* part) {
    std::map<uint32_t, std::string_view> inputs{{parity_index, row.members.at(parity_index).*part}};
    for (uint32_t index = 0; index < data_count; ++index) {
      if (index != erased_index) inputs[index] = row.members.at(index).*part;
    }
    const std::string decoded = reference_code::decode_cells(inputs).at(erased_index);
    std::string expected = row.members.at(erased_index).*part;
    expected.resize(std::max(expected.size(), decoded.size()));
    return decoded == expected;
  });
}

std::span<const RowChecker::RowId> RowChecker::list_rows(const ChunkDigest& chunk) const {
  const auto entry = rows_by_chunk_.find(chunk);
  return entry == rows_by_chunk_.end() ? std::span<const RowId>() : entry->second;
}

bool RowChecker::is_verified(RowId row_id, uint32_t member_index) const {
  const auto row = rows_.find(row_id);
  return row != rows_.end() && row->second.verified_members.contains(member_index);
}

size_t count_fatal_domains(std::set<size_t> domains, std::span<const RowHolders> rows) {
  size_t added_count = 0;
  while (!can_destroy_rows(domains, rows, added_count)) ++added_count;
  return domains.size() + added_count;
}

}  // namespace zonestore::simulation
