#include "quota/ledger.h"

#include <algorithm>
#include <utility>

namespace zonestore {

PrefixCharges::PrefixCharges(std::string_view index_prefix)
    : interval_(get_prefix_interval(index_prefix)), parts_{{interval_.start(), {}}} {}

PrefixCharges::Parts::iterator PrefixCharges::split_part(const std::string& key) {
  const Part& whole = std::prev(parts_.upper_bound(key))->second;
  const auto [part, is_new] = parts_.try_emplace(key, Part{.version = whole.version});
  if (is_new && whole.version.first == 0) ++unreported_part_count_;
  return part;
}

bool PrefixCharges::put_charge(const pb::QuotaReport& report, uint64_t bytes, uint64_t reserved_bytes) {
  if (!has_overlap(report.interval(), interval_)) return false;
  const pb::KeyInterval keys = intersect_intervals(report.interval(), interval_);
  const std::pair version(report.epoch(), report.sequence());
  const auto first_overlapped = std::prev(parts_.upper_bound(keys.start()));
  uint64_t overlapped_bytes = 0;
  auto last_overlapped = first_overlapped;
  for (auto part = first_overlapped; part != parts_.end() && is_before_end(part->first, keys.end()); ++part) {
    if (part->second.version > version) return false;
    overlapped_bytes += part->second.bytes;
    last_overlapped = part;
  }
  const auto old_end = std::next(last_overlapped);
  for (auto part = first_overlapped; part != old_end; ++part)
    total_reserved_bytes_ -= std::exchange(part->second.reserved_bytes, 0);
  total_reserved_bytes_ += reserved_bytes;
  const auto end = keys.end() == interval_.end() ? parts_.end() : split_part(keys.end());
  const auto first = split_part(keys.start());

  // After a split, the half that has not reported is estimated to have the rest of its parent's bytes.
  Part* remainder = nullptr;
  if (first != first_overlapped) remainder = &first_overlapped->second;
  if (end != old_end) remainder = &end->second;
  first_overlapped->second.bytes = 0;
  const uint64_t remaining_bytes = remainder == nullptr ? 0 : overlapped_bytes - std::min(overlapped_bytes, bytes);
  if (remainder != nullptr) remainder->bytes = remaining_bytes;
  total_bytes_ += bytes + remaining_bytes - overlapped_bytes;

  unreported_part_count_ -= std::count_if(first, end, [](const auto& part) { return part.second.version.first == 0; });
  parts_.erase(std::next(first), end);
  first->second = {.version = version, .bytes = bytes, .reserved_bytes = reserved_bytes};
  return true;
}

pb::QuotaUpdate::Total PrefixCharges::get_total() const {
  pb::QuotaUpdate::Total total;
  total.set_bytes(total_bytes_);
  total.set_reserved_bytes(total_reserved_bytes_);
  total.set_is_complete(unreported_part_count_ == 0);
  return total;
}

std::optional<std::string> QuotaLedger::find_overlap(std::string_view index_prefix) const {
  const auto entry = seek_prefix(quotas_, index_prefix);
  if (entry == quotas_.end() || entry->first == index_prefix) return std::nullopt;
  if (!index_prefix.starts_with(entry->first) && !entry->first.starts_with(index_prefix)) return std::nullopt;
  return entry->first;
}

void QuotaLedger::set_quota(const std::string& index_prefix, uint64_t max_bytes) {
  quotas_.try_emplace(index_prefix, Quota{.charges = PrefixCharges(index_prefix)}).first->second.max_bytes = max_bytes;
  record_change(index_prefix);
}

void QuotaLedger::remove_quota(const std::string& index_prefix) {
  quotas_.erase(index_prefix);
  record_change(index_prefix);
}

void QuotaLedger::record_change(const std::string& index_prefix) {
  constexpr size_t kMaxChangeCount = 1024;  // A range that has missed more gets all of its rules.
  ++rules_version_;
  changed_prefixes_.push_back(index_prefix);
  if (changed_prefixes_.size() > kMaxChangeCount) changed_prefixes_.pop_front();
}

bool QuotaLedger::may_have_changed_since(std::string_view index_prefix, uint64_t rules_version) const {
  const uint64_t change_count = rules_version_ - rules_version;
  if (change_count > changed_prefixes_.size()) return true;
  const auto first_change = changed_prefixes_.end() - static_cast<ptrdiff_t>(change_count);
  return std::find(first_change, changed_prefixes_.end(), index_prefix) != changed_prefixes_.end();
}

pb::QuotaUpdate QuotaLedger::answer_report(const pb::QuotaReport& report) {
  pb::QuotaUpdate update;
  for (const pb::QuotaReport::Charge& charge : report.charges()) {
    pb::QuotaUpdate::Total& other = *update.add_other_totals();
    const auto quota = quotas_.find(charge.index_prefix());
    if (quota == quotas_.end() || !quota->second.charges.put_charge(report, charge.bytes(), charge.reserved_bytes()))
      continue;
    other = quota->second.charges.get_total();
    other.set_bytes(other.bytes() - charge.bytes());
    other.set_reserved_bytes(other.reserved_bytes() - charge.reserved_bytes());
  }
  update.set_rules_version(rules_version_);
  const auto add_rule = [&](const std::string& index_prefix, PrefixMap<Quota>::const_iterator quota) {
    pb::QuotaUpdate::Rule& rule = *update.add_rules();
    rule.set_index_prefix(index_prefix);
    if (quota == quotas_.end()) return;
    rule.set_max_bytes(quota->second.max_bytes);
    *rule.mutable_total() = quota->second.charges.get_total();
  };
  if (const uint64_t change_count = rules_version_ - report.rules_version(); change_count <= changed_prefixes_.size()) {
    for (size_t index = changed_prefixes_.size() - change_count; index < changed_prefixes_.size(); ++index) {
      const std::string& prefix = changed_prefixes_[index];
      const pb::KeyInterval& keys = report.interval();
      if (contains_key(keys, prefix) || keys.start().starts_with(prefix)) add_rule(prefix, quotas_.find(prefix));
    }
    return update;
  }
  update.set_has_all_rules(true);
  for (auto quota = seek_prefix(quotas_, report.interval().start());
       quota != quotas_.end() && is_before_end(quota->first, report.interval().end()); ++quota)
    add_rule(quota->first, quota);
  return update;
}

}  // namespace zonestore
