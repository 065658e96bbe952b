// An exhaustive check of the zone classes, on a model in which every segment needs the same three targets.
//
// Clients and faults are unbounded, and adversarial: no payload ever becomes garbage, and GC gains nothing. From every
// reachable state, steps without faults must lead to one in which deletes and GC can proceed in every range.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <iostream>
#include <optional>
#include <vector>

#include "policy/zone_floors.h"

namespace zonestore {
namespace {

enum class Defect : uint8_t {
  kNone,
  kFailedCheckpointKeepsZones,
  kFailedCollectionKeepsZone,
  kBorrowedLogTakesPayloads,
  kDeletesIgnoreIndexBacklog,
  kBlockedPayloadWaitsForever,
  kNoQuotaPerRange,
};

enum Log : uint8_t { kNoSegment, kDataSegment, kOverflowSegment, kBorrowedSegment };
enum Record : uint8_t { kNoRecord, kPayload, kDelete, kMoves };

struct RangeModel {
  uint8_t log : 2;
  uint8_t record : 2;  // It has an LSN, and has not committed.
  uint8_t checkpoint_zone_count : 2;
  uint8_t has_retired_loan : 1;
  uint8_t has_survivor_zone : 1;
  uint8_t is_recovering : 1;
  uint8_t may_need_rewrite : 1;  // Of a payload whose source cannot be reset.
  uint8_t may_grow_index : 1;    // By the entries of one data segment, which are live.
  uint8_t has_memtable : 1;      // Entries of deletes or moves, which a merge removes.
  uint8_t garbage_zone_count : 4;
};

struct State {
  std::array<RangeModel, 3> ranges;
  uint16_t free_zone_count;
};

class Model {
 public:
  Model(size_t range_count, Defect defect) : range_count_(range_count), defect_(defect) {}

  // Returns the number of reachable states, or nothing if one of them is a permanent stall.
  std::optional<size_t> explore_states() {
    const uint64_t initial = encode_state(
        {.ranges{}, .free_zone_count = static_cast<uint16_t>(get_floor(pb::ZONE_CLASS_DATA) + range_count_)});
    StateSet reached{initial};
    std::vector<uint64_t> pending{initial};
    while (!pending.empty()) {
      const uint64_t code = pending.back();
      pending.pop_back();
      if (StateSet visited; !can_become_idle(code, visited)) return std::nullopt;
      for (const uint64_t next : list_successors(code, /*includes_adversary=*/true)) {
        if (reached.insert(next).second) pending.push_back(next);
      }
    }
    return reached.size();
  }

 private:
  using StateSet = boost::unordered_flat_set<uint64_t>;

  // One step of one range. Each method returns whether it was enabled.
  struct Step {
    const Model& model;
    RangeModel& range;
    uint16_t& free_zone_count;

    bool has_defect(Defect defect) const { return model.defect_ == defect; }
    bool reserve_zone(pb::ZoneClass zone_class) {
      if (free_zone_count <= model.get_floor(zone_class)) return false;
      --free_zone_count;
      return true;
    }
    bool can_submit() const {
      const bool has_backlog = range.has_memtable || range.garbage_zone_count > 0;
      return range.record == kNoRecord && (!has_backlog || has_defect(Defect::kDeletesIgnoreIndexBacklog));
    }

    bool reserve_data_segment() {
      if (range.log != kNoSegment || !reserve_zone(pb::ZONE_CLASS_DATA)) return false;
      range.log = kDataSegment;
      range.may_grow_index = true;
      return true;
    }
    bool submit_payload() {
      if (!can_submit() || range.log != kDataSegment) return false;
      range.record = kPayload;
      range.may_need_rewrite = true;
      return true;
    }
    bool submit_delete() {
      if (!can_submit()) return false;
      range.record = kDelete;
      return true;
    }
    bool collect_victim() {
      if (!can_submit() || !reserve_zone(pb::ZONE_CLASS_RECLAIM)) return false;
      range.has_survivor_zone = true;
      range.record = kMoves;
      return true;
    }
    // A group of victims, a checkpoint or a rewrite that fails, and has no duty to return its zone.
    bool waste_overflow_zone() { return reserve_zone(pb::ZONE_CLASS_OVERFLOW); }
    // The segment is full or idle, or an append has failed.
    bool retire_log_segment() {
      range.has_retired_loan |= range.log == kBorrowedSegment;
      range.log = kNoSegment;
      return true;
    }
    bool end_epoch() {
      range.is_recovering = true;
      return retire_log_segment();
    }

    bool open_log_segment() {
      if (range.record == kNoRecord || range.log != kNoSegment) return false;
      if (range.record == kPayload && !has_defect(Defect::kBorrowedLogTakesPayloads)) {
        if (!reserve_zone(pb::ZONE_CLASS_OVERFLOW))
          return !has_defect(Defect::kBlockedPayloadWaitsForever) && end_epoch();
        range.log = kOverflowSegment;
        return true;
      }
      range.log = kBorrowedSegment;
      return !range.has_retired_loan && reserve_zone(pb::ZONE_CLASS_LOG);
    }
    bool commit_record() {
      if (range.record == kNoRecord || range.log == kNoSegment) return false;
      if (range.record == kPayload && range.log == kBorrowedSegment) range.log = kDataSegment;
      apply_record();
      return true;
    }
    void apply_record() {
      range.has_memtable |= range.record >= kDelete;
      free_zone_count += range.has_survivor_zone;  // The victim's.
      range.has_survivor_zone = false;
      range.record = kNoRecord;
    }
    bool recover_with_record() {
      apply_record();
      return recover_without_record();
    }
    bool recover_without_record() {
      if (!has_defect(Defect::kFailedCollectionKeepsZone)) free_zone_count += range.has_survivor_zone;
      range.has_survivor_zone = false;
      range.record = kNoRecord;
      abandon_checkpoint();
      if (range.may_need_rewrite && !reserve_zone(pb::ZONE_CLASS_CHECKPOINT)) return true;
      range.may_need_rewrite = range.is_recovering = false;
      return true;
    }
    // A checkpoint needs a zone for its manifest, because a fault may have sealed the last one, and one for its run.
    bool advance_checkpoint() {
      if (range.checkpoint_zone_count <= range.has_memtable) {
        ++range.checkpoint_zone_count;
        return reserve_zone(pb::ZONE_CLASS_CHECKPOINT);
      }
      free_zone_count += 1 + range.has_retired_loan;
      range.garbage_zone_count += range.has_memtable;
      range.may_need_rewrite &= range.record == kPayload;
      range.checkpoint_zone_count = range.has_memtable = range.has_retired_loan = 0;
      return true;
    }
    // The previous manifest's segment is full of live blocks, so it stays.
    bool install_larger_checkpoint() {
      if (!range.may_grow_index || range.checkpoint_zone_count <= range.has_memtable) return false;
      range.may_grow_index = false;
      return advance_checkpoint() && reserve_zone(pb::ZONE_CLASS_CHECKPOINT);
    }
    bool abandon_checkpoint() {
      if (!has_defect(Defect::kFailedCheckpointKeepsZones)) free_zone_count += range.checkpoint_zone_count;
      range.checkpoint_zone_count = 0;
      return true;
    }
    // It is part of a checkpoint, whose manifest finds a zone below the merge's floor.
    bool merge_runs() {
      if (range.garbage_zone_count == 0 || range.checkpoint_zone_count > 0 || !reserve_zone(pb::ZONE_CLASS_LOG))
        return false;
      --range.garbage_zone_count;
      free_zone_count += 2;
      return true;
    }
  };

  uint32_t get_floor(pb::ZoneClass zone_class) const {
    const double range_count = defect_ == Defect::kNoQuotaPerRange ? 0 : static_cast<double>(range_count_);
    return compute_zone_floor(zone_class, {.zone_count = 128, .range_count = range_count});
  }

  // The ranges are interchangeable.
  uint64_t encode_state(State state) const {
    std::ranges::sort(state.ranges.begin(), state.ranges.begin() + range_count_, {},
                      [](RangeModel range) { return std::bit_cast<uint16_t>(range); });
    return std::bit_cast<uint64_t>(state);
  }

  std::vector<uint64_t> list_successors(uint64_t code, bool includes_adversary) const {
    std::vector<uint64_t> successors;
    for (size_t index = 0; index < range_count_; ++index) {
      const auto try_steps = [&](std::initializer_list<bool (Step::*)()> methods) {
        for (const auto method : methods) {
          auto state = std::bit_cast<State>(code);
          if (Step step{*this, state.ranges[index], state.free_zone_count}; (step.*method)())
            successors.push_back(encode_state(state));
        }
      };
      if (std::bit_cast<State>(code).ranges[index].is_recovering) {
        try_steps({&Step::recover_without_record});
        if (includes_adversary) try_steps({&Step::recover_with_record});
        continue;
      }
      try_steps({&Step::commit_record, &Step::merge_runs, &Step::open_log_segment, &Step::retire_log_segment,
                 &Step::advance_checkpoint, &Step::abandon_checkpoint});
      if (!includes_adversary) continue;
      try_steps({&Step::reserve_data_segment, &Step::submit_payload, &Step::submit_delete, &Step::collect_victim,
                 &Step::waste_overflow_zone, &Step::install_larger_checkpoint, &Step::end_epoch});
    }
    return successors;
  }

  bool is_idle(State state) const {
    return state.free_zone_count > get_floor(pb::ZONE_CLASS_RECLAIM) &&
           std::ranges::all_of(state.ranges, [](RangeModel range) {
             return !range.is_recovering && range.record == kNoRecord && !range.has_memtable &&
                    range.garbage_zone_count == 0 && !range.has_retired_loan;
           });
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  bool can_become_idle(uint64_t code, StateSet& visited) {
    if (live_states_.contains(code) || is_idle(std::bit_cast<State>(code))) return true;
    if (!visited.insert(code).second) return false;
    for (const uint64_t next : list_successors(code, /*includes_adversary=*/false)) {
      if (can_become_idle(next, visited)) return live_states_.insert(code).second;
    }
    return false;
  }

  size_t range_count_;
  Defect defect_;
  StateSet live_states_;
};

void expect_no_stall(size_t range_count) {
  const std::optional<size_t> state_count = Model(range_count, Defect::kNone).explore_states();
  EXPECT_TRUE(state_count);
  std::cout << "range_count=" << range_count << " state_count=" << state_count.value_or(0) << '\n';
}

TEST(ZoneClassModelTest, OneRangeNeverStalls) { expect_no_stall(1); }
TEST(ZoneClassModelTest, TwoRangesNeverStall) { expect_no_stall(2); }
// It takes minutes and gigabytes. Run it with --gtest_also_run_disabled_tests after a change of the floors.
TEST(ZoneClassModelTest, DISABLED_ThreeRangesNeverStall) { expect_no_stall(3); }

TEST(ZoneClassModelTest, EachDefectCausesAStall) {
  for (const Defect defect :
       {Defect::kFailedCheckpointKeepsZones, Defect::kFailedCollectionKeepsZone, Defect::kBorrowedLogTakesPayloads,
        Defect::kDeletesIgnoreIndexBacklog, Defect::kBlockedPayloadWaitsForever, Defect::kNoQuotaPerRange}) {
    EXPECT_FALSE(Model(2, defect).explore_states()) << static_cast<int>(defect);
  }
}

}  // namespace
}  // namespace zonestore
