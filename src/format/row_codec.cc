#include "format/row_codec.h"

#include <isa-l/erasure_code.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "base/crc.h"
#include "base/log.h"
#include "format/binary_layout.h"

namespace zonestore {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;
constexpr size_t kMaxCachedTableCount = 64;

struct HeaderCell {
  uint64_t checksum = 0;
  RecordFields fields;
};
static_assert(sizeof(HeaderCell) == kHeaderCellOverhead);

boost::container::static_vector<int, kMaxMemberCount> list_members(MemberSet members) {
  boost::container::static_vector<int, kMaxMemberCount> indexes;
  for (int index = 0; index < kMaxMemberCount; ++index) {
    if (members[index]) indexes.push_back(index);
  }
  return indexes;
}

MemberSet take_lowest_members(MemberSet members, size_t count) {
  for (size_t index = kMaxMemberCount; members.count() > count;) members.reset(--index);
  return members;
}

size_t get_max_size(std::span<const std::string_view> cells) {
  return std::ranges::max(cells, {}, &std::string_view::size).size();
}

// ISA-L takes its inputs as mutable, and does not change them.
uint8_t* to_bytes(std::span<const char> bytes) { return reinterpret_cast<uint8_t*>(const_cast<char*>(bytes.data())); }

bool equals_with_padding(std::string_view padded, std::string_view original) {
  return padded.starts_with(original) && padded.find_first_not_of('\0', original.size()) == std::string_view::npos;
}

}  // namespace

uint64_t hash_record_content(RecordFields fields, std::string_view metadata) {
  fields.record_number = 0;
  return XXH3_64bits_withSeed(metadata.data(), metadata.size(), XXH3_64bits(&fields, sizeof(fields)));
}

uint64_t compute_record_checksum(SegmentId segment_id, uint32_t member_index, uint32_t row_index,
                                 uint64_t content_hash) {
  const std::array<uint64_t, 4> words{segment_id, member_index, row_index, content_hash};
  return XXH3_64bits(words.data(), sizeof(words));
}

RowCodec::RowCodec(SegmentId segment_id, const pb::Coding& coding)
    : segment_id_(segment_id),
      data_count_(static_cast<int>(coding.data_count())),
      member_count_(static_cast<int>(coding.data_count() + coding.parity_count())) {
  ZS_CHECK(check_coding(coding).has_value(), "segment_id={:016x}", segment_id);
  data_members_ = take_lowest_members(~MemberSet(), data_count_);
  matrix_.resize(static_cast<size_t>(member_count_) * data_count_);
  gf_gen_cauchy1_matrix(matrix_.data(), member_count_, data_count_);
}

Result<void> RowCodec::complete_row(uint32_t row_index, Row& row, MemberSet members, Scope scope) {
  row.resize(member_count_);
  MemberSet present;
  for (int index = 0; index < member_count_; ++index) {
    if (const std::optional<MemberRecord>& record = row[index]) {
      ZS_TRY(check_record(row_index, index, *record));
      present.set(index);
    }
  }
  const MemberSet missing = members & ~present;
  if (missing.none()) return {};
  const MemberSet missing_parity = missing & ~data_members_;
  if (std::cmp_less(present.count(), data_count_) || (missing >> member_count_).any() ||
      (missing_parity.any() && scope == Scope::kHeadersOnly)) {
    return make_error(ErrorCode::kInvalidArgument, "row={} with members={:#b} cannot yield members={:#b}", row_index,
                      present.to_ulong(), missing.to_ulong());
  }
  // Parity has no checksum of its own, so it is computed only from data records that have been verified.
  const MemberSet missing_data = missing_parity.any() ? data_members_ & ~present : missing;
  if (missing_data.any())
    ZS_TRY(decode_data(row_index, row, take_lowest_members(present, data_count_), missing_data, scope));
  return missing_parity.any() ? encode_parity(row_index, row, missing_parity) : Result<void>();
}

Result<void> RowCodec::check_record(uint32_t row_index, int member_index, const MemberRecord& record) const {
  const RecordFields& fields = record.fields;
  if (fields.record_number == row_index && fields.metadata_length == record.metadata.size() &&
      (member_index < data_count_ || std::cmp_equal(fields.content_tag, member_index))) {
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "member_index={} of segment_id={:016x} has record_number={} with content_tag={:x} in row={}",
                    member_index, segment_id_, fields.record_number, fields.content_tag, row_index);
}

Result<void> RowCodec::decode_data(uint32_t row_index, Row& row, MemberSet inputs, MemberSet outputs, Scope scope) {
  const auto reject = [&](int member_index, std::string_view check) {
    return make_error(ErrorCode::kCorruption,
                      "row={} of member_index={} in segment_id={:016x} fails its {} when decoded from members={:#b}",
                      row_index, member_index, segment_id_, check, inputs.to_ulong());
  };
  std::vector<Buffer> input_headers(member_count_);
  Cells header_cells(member_count_);
  Cells payloads(member_count_);
  for (const int index : list_members(inputs)) {
    const MemberRecord& input = row[index].value();
    input_headers[index] = index < data_count_ ? make_header_cell(row_index, index, input) : input.metadata;
    header_cells[index] = input_headers[index].view();
    payloads[index] = input.payload.view();
  }

  std::vector<MemberRecord> records(member_count_);
  size_t payload_length = 0;
  const std::vector<Buffer> headers = compute_cells(header_cells, inputs, outputs, get_max_size(header_cells));
  for (const int index : list_members(outputs)) {
    const std::optional<HeaderCell> cell = load_struct<HeaderCell>(headers[index].view());
    if (!cell || cell->fields.metadata_length > headers[index].size() - sizeof(HeaderCell))
      return reject(index, "checksum");
    MemberRecord& record = records[index];
    record = {cell->fields, headers[index].slice(sizeof(HeaderCell), cell->fields.metadata_length), Buffer()};
    const uint64_t content_hash = hash_record_content(record.fields, record.metadata.view());
    if (cell->checksum != compute_record_checksum(segment_id_, index, row_index, content_hash) ||
        record.fields.record_number != row_index) {
      return reject(index, "checksum");
    }
    payload_length = std::max<size_t>(payload_length, record.fields.payload_length);
  }

  if (scope == Scope::kWholeRecords) {
    const std::vector<Buffer> decoded = compute_cells(payloads, inputs, outputs, payload_length);
    for (const int index : list_members(outputs)) {
      MemberRecord& record = records[index];
      record.payload = decoded[index].slice(0, record.fields.payload_length);
      if (compute_crc32c(record.payload.view()) != record.fields.payload_crc32c) return reject(index, "CRC");
    }
  }
  for (const int index : list_members(outputs)) row[index] = std::move(records[index]);
  return {};
}

Result<void> RowCodec::encode_parity(uint32_t row_index, Row& row, MemberSet outputs) {
  std::vector<Buffer> input_headers(data_count_);
  Cells header_cells(member_count_);
  Cells payloads(member_count_);
  for (int index = 0; index < data_count_; ++index) {
    const MemberRecord& input = row[index].value();
    if (input.payload.size() != input.fields.payload_length || !input.get_zone_record().has_intact_payload()) {
      return make_error(ErrorCode::kCorruption, "row={} of member_index={} in segment_id={:016x} fails its CRC",
                        row_index, index, segment_id_);
    }
    input_headers[index] = make_header_cell(row_index, index, input);
    header_cells[index] = input_headers[index].view();
    payloads[index] = input.payload.view();
  }
  ZS_ASSIGN(const std::vector<Buffer> metadata, compute_verified_parity(std::move(header_cells), outputs));
  ZS_ASSIGN(const std::vector<Buffer> parity, compute_verified_parity(std::move(payloads), outputs));
  for (const int index : list_members(outputs)) {
    const RecordFields fields{.content_tag = static_cast<uint64_t>(index),
                              .record_number = row_index,
                              .metadata_length = static_cast<uint32_t>(metadata[index].size()),
                              .payload_length = static_cast<uint32_t>(parity[index].size()),
                              .payload_crc32c = compute_crc32c(parity[index].view())};
    row[index] = {fields, metadata[index], parity[index]};
  }
  return {};
}

// Given the other data cells, the new parity cells and the data cells that they replace determine each other. So the
// comparison covers every byte of the parity.
Result<std::vector<Buffer>> RowCodec::compute_verified_parity(Cells cells, MemberSet outputs) {
  const size_t length = get_max_size(cells);
  std::vector<Buffer> parity = compute_cells(cells, data_members_, outputs, length);
  for (const int index : list_members(outputs)) cells[index] = parity[index].view();
  const MemberSet replaced = take_lowest_members(data_members_, outputs.count());
  const std::vector<Buffer> decoded = compute_cells(cells, (data_members_ & ~replaced) | outputs, replaced, length);
  for (const int index : list_members(replaced)) {
    if (equals_with_padding(decoded[index].view(), cells[index])) continue;
    return make_error(ErrorCode::kCorruption, "the new parity of segment_id={:016x} does not yield member_index={}",
                      segment_id_, index);
  }
  return parity;
}

std::vector<Buffer> RowCodec::compute_cells(const Cells& cells, MemberSet inputs, MemberSet outputs, size_t length) {
  std::vector<Buffer> results(member_count_);
  if (length == 0) return results;
  uint8_t* const tables = get_tables(inputs, outputs).data();
  const auto input_indexes = list_members(inputs);
  const auto output_count = static_cast<int>(outputs.count());
  boost::container::static_vector<uint8_t*, kMaxMemberCount> sources;
  boost::container::static_vector<uint8_t*, kMaxMemberCount> destinations;
  size_t common_length = length;
  for (const int index : input_indexes) {
    sources.push_back(to_bytes(cells[index]));
    common_length = std::min(common_length, cells[index].size());
  }
  for (const int index : list_members(outputs)) {
    results[index] = Buffer::allocate(length);
    destinations.push_back(to_bytes(results[index].view()));
  }
  if (common_length > 0) {
    ec_encode_data(static_cast<int>(common_length), data_count_, output_count, tables, sources.data(),
                   destinations.data());
  }
  // Padding contributes nothing, so the longer inputs add their remainders without being copied.
  for (uint8_t*& destination : destinations) {
    destination += common_length;
    std::fill_n(destination, length - common_length, 0);
  }
  for (int position = 0; position < data_count_; ++position) {
    const size_t remainder = std::min(length, cells[input_indexes[position]].size()) - common_length;
    if (remainder == 0) continue;
    ec_encode_data_update(static_cast<int>(remainder), data_count_, output_count, position, tables,
                          sources[position] + common_length, destinations.data());
  }
  return results;
}

std::vector<uint8_t>& RowCodec::get_tables(MemberSet inputs, MemberSet outputs) {
  const std::pair<uint64_t, uint64_t> key(inputs.to_ulong(), outputs.to_ulong());
  if (const auto cached = tables_.find(key); cached != tables_.end()) return cached->second;
  if (tables_.size() == kMaxCachedTableCount) tables_.clear();

  const size_t size = data_count_;
  const auto get_coefficients = [&](int member_index) { return std::span(matrix_).subspan(member_index * size, size); };
  std::vector<uint8_t> input_matrix;
  for (const int index : list_members(inputs))
    std::ranges::copy(get_coefficients(index), std::back_inserter(input_matrix));
  std::vector<uint8_t> inverse(size * size);
  const bool is_invertible =
      input_matrix.size() == inverse.size() && gf_invert_matrix(input_matrix.data(), inverse.data(), data_count_) == 0;
  ZS_CHECK(is_invertible, "data_count={}, inputs={:#b}", data_count_, inputs.to_ulong());
  std::vector<uint8_t> coefficients;
  for (const int index : list_members(outputs)) {
    for (size_t column = 0; column < size; ++column) {
      uint8_t& sum = coefficients.emplace_back(0);
      for (size_t term = 0; term < size; ++term)
        sum ^= gf_mul(get_coefficients(index)[term], inverse[(term * size) + column]);
    }
  }
  std::vector<uint8_t>& tables = tables_[key];
  tables.resize(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(data_count_, static_cast<int>(outputs.count()), coefficients.data(), tables.data());
  return tables;
}

Buffer RowCodec::make_header_cell(uint32_t row_index, int member_index, const MemberRecord& record) const {
  const std::string_view metadata = record.metadata.view();
  const HeaderCell cell{
      compute_record_checksum(segment_id_, member_index, row_index, hash_record_content(record.fields, metadata)),
      record.fields};
  Buffer bytes = Buffer::allocate(sizeof(cell) + metadata.size());
  std::ranges::copy(metadata, std::ranges::copy(view_bytes(cell), bytes.mutable_data()).out);
  return bytes;
}

}  // namespace zonestore
