#include "maintenance/row_plan.h"

#include <algorithm>
#include <bit>

#include "format/row_codec.h"
#include "runtime/steps.h"

namespace zonestore {
namespace {

constexpr int kSizeClassBitCount = 4;
constexpr uint32_t kRowsPerStep = 1024;

// Returns the shortest length in the class of `length`.
uint32_t get_size_class(uint32_t length) {
  const int ignored_bit_count = std::max(0, static_cast<int>(std::bit_width(length)) - kSizeClassBitCount);
  return length >> ignored_bit_count << ignored_bit_count;
}

struct SortedSurvivor {
  bool operator<(const SortedSurvivor& other) const {
    return size_class != other.size_class ? size_class > other.size_class : survivor->chunk < other.survivor->chunk;
  }

  uint32_t size_class = 0;
  uint32_t index = 0;
  const Survivor* survivor = nullptr;
};

// Returns how many of the first `survivors` can be coded, and have footprints that sum to at most `max_bytes`.
size_t count_fitting_survivors(std::span<const Survivor> survivors, uint64_t max_bytes, uint32_t block_size) {
  size_t count = 0;
  for (const Survivor& survivor : survivors) {
    const uint64_t footprint = survivor.get_footprint(block_size);
    if (footprint > max_bytes || !can_be_coded(survivor)) break;
    max_bytes -= footprint;
    ++count;
  }
  return count;
}

// The survivors of a class that fill no whole row share one with the first survivors of the next classes.
Task<RowPlan> arrange_rows(Runtime& runtime, std::span<const SortedSurvivor> sorted, MemberGeometry geometry) {
  const size_t data_count = geometry.data_count;
  RowPlan plan{.survivor_count = sorted.size(),
               .row_count = static_cast<uint32_t>((sorted.size() + data_count - 1) / data_count)};
  plan.records.resize(data_count * plan.row_count);
  for (uint32_t row_index = 0; row_index < plan.row_count;) {
    const std::span remaining = sorted.subspan(row_index * data_count);
    const auto is_same_class = [&](const SortedSurvivor& entry) { return entry.size_class == remaining[0].size_class; };
    const size_t class_size = std::ranges::partition_point(remaining, is_same_class) - remaining.begin();
    const size_t run_length = std::max<size_t>(1, class_size / data_count);
    for (size_t offset = 0; offset < run_length; ++offset, ++row_index) {
      size_t metadata_size = 0;
      size_t payload_size = 0;
      for (size_t member_index = 0; member_index < data_count; ++member_index) {
        const size_t position = (member_index * run_length) + offset;
        const SortedSurvivor& entry = remaining[std::min(position, remaining.size() - 1)];
        plan.records[(member_index * plan.row_count) + row_index] = {entry.index, position >= remaining.size()};
        metadata_size = std::max(metadata_size, entry.survivor->metadata_size);
        payload_size = std::max<size_t>(payload_size, entry.survivor->chunk.location.length);
      }
      plan.parity_bytes += get_packed_footprint(kHeaderCellOverhead + metadata_size, payload_size, geometry.block_size);
      if ((row_index + 1) % kRowsPerStep == 0) co_await runtime.wait_for_step();
    }
  }
  co_return plan;
}

}  // namespace

bool can_be_coded(const Survivor& survivor) { return survivor.metadata_size <= kMaxCodedMetadataSize; }

Task<RowPlan> plan_rows(Runtime& runtime, std::span<const Survivor> survivors, MemberGeometry geometry) {
  survivors = survivors.first(std::min(survivors.size(), kMaxCodedRecordCount));
  uint64_t max_data_bytes = geometry.capacity_bytes * geometry.data_count;
  size_t count = count_fitting_survivors(survivors, max_data_bytes, geometry.block_size);
  std::vector<SortedSurvivor> sorted;
  sorted.reserve(count);
  for (const Survivor& survivor : survivors.first(count))
    sorted.push_back({get_size_class(survivor.chunk.location.length), static_cast<uint32_t>(sorted.size()), &survivor});
  co_await sort_in_steps(runtime, std::span(sorted));

  while (true) {
    RowPlan plan = co_await arrange_rows(runtime, sorted, geometry);
    if (plan.parity_bytes <= geometry.capacity_bytes) co_return plan;
    // The padding is about a constant fraction, so the data shrinks by the parity's excess. That takes few attempts.
    max_data_bytes = 0;
    for (const Survivor& survivor : survivors.first(count))
      max_data_bytes += survivor.get_footprint(geometry.block_size);
    const double ratio = static_cast<double>(geometry.capacity_bytes) / static_cast<double>(plan.parity_bytes);
    max_data_bytes = static_cast<uint64_t>(ratio * static_cast<double>(max_data_bytes));
    count = count_fitting_survivors(survivors.first(count - 1), max_data_bytes, geometry.block_size);
    std::erase_if(sorted, [&](const SortedSurvivor& entry) { return entry.index >= count; });
    co_await runtime.wait_for_step();
  }
}

}  // namespace zonestore
