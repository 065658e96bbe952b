#include "controller/usage_estimator.h"

#include <algorithm>

namespace zonestore {
namespace {

bool is_exact(UsageMap::const_iterator begin, UsageMap::const_iterator end) {
  return begin != end && std::all_of(begin, end, [](const auto& entry) { return entry.second.is_exact; });
}

// Calls `visit` with the entries of both maps in each shortest key interval at whose ends both have a boundary.
void visit_common_intervals(auto& reported, const UsageMap& remembered, const auto& visit) {
  auto remembered_begin = remembered.begin();
  for (auto begin = reported.begin(); begin != reported.end();) {
    auto end = std::next(begin);
    auto remembered_end = remembered_begin;
    for (; end != reported.end(); ++end) {
      while (remembered_end != remembered.end() && remembered_end->first < end->first) ++remembered_end;
      if (remembered_end != remembered.end() && remembered_end->first == end->first) break;
    }
    if (end == reported.end()) remembered_end = remembered.end();
    visit(begin, end, remembered_begin, remembered_end);
    begin = end;
    remembered_begin = remembered_end;
  }
}

}  // namespace

void UsageEstimator::record_usage(const UsageMap& reported) {
  UsageMap updated;
  updated.reserve(reported.size());
  visit_common_intervals(reported, exact_usage_, [&](auto begin, auto end, auto old_begin, auto old_end) {
    const bool keeps_old = !is_exact(begin, end) && is_exact(old_begin, old_end);
    std::copy(keeps_old ? old_begin : begin, keeps_old ? old_end : end, std::inserter(updated, updated.end()));
  });
  exact_usage_ = std::move(updated);
}

UsageMap UsageEstimator::estimate_usage(UsageMap reported) const {
  visit_common_intervals(reported, exact_usage_, [](auto begin, auto end, auto old_begin, auto old_end) {
    if (is_exact(begin, end) || !is_exact(old_begin, old_end)) return;
    for (const auto field : {&RangeUsage::live_bytes, &RangeUsage::object_count, &RangeUsage::missing_bytes,
                             &RangeUsage::user_bytes, &RangeUsage::coded_user_bytes}) {
      uint64_t total = 0;
      for (auto old = old_begin; old != old_end; ++old) total += old->second.*field;
      for (auto entry = begin; entry != end; ++entry) {
        entry->second.*field = total / std::distance(entry, end);
        entry->second.is_exact = true;
        total -= entry->second.*field;
      }
    }
  });
  return reported;
}

}  // namespace zonestore
