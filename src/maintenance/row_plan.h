#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "maintenance/survivor_list.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

// Bounds the memory of an evacuation into one coded segment.
inline constexpr size_t kMaxCodedRecordCount = 450'000;

bool can_be_coded(const Survivor& survivor);

struct MemberGeometry {
  uint32_t data_count = 0;
  uint64_t capacity_bytes = 0;  // Of each member, for the sum of get_packed_footprint() over its records.
  uint32_t block_size = 0;
};

// Which survivor becomes which record of a coded segment.
struct RowPlan {
  struct Record {
    uint32_t survivor_index = 0;
    bool is_repeat = false;  // It only completes the last row. The index must not refer to it.
  };

  size_t survivor_count = 0;  // The plan has the first so many survivors, each once.
  uint32_t row_count = 0;
  std::vector<Record> records;  // By record number, data_count * row_count of them.
  uint64_t parity_bytes = 0;    // What a parity member needs. No data member needs more.
};

// Plans about the longest prefix of `survivors` whose parity fits. It ends before a survivor that cannot be
// coded, and may be empty.
//
// A parity record is as long as the longest record of its row, so a row takes survivors of one size class: their
// lengths have the same four most significant bits. Within a class, each member gets one run in the order of key and
// offset, so that reading an object takes few requests. `survivors` must outlive the task.
Task<RowPlan> plan_rows(Runtime& runtime, std::span<const Survivor> survivors, MemberGeometry geometry);

}  // namespace zonestore
