#include "segment/root_store.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"

namespace zonestore {
namespace {

constexpr Duration kRetryInterval = 50ms;

}  // namespace

void add_log_segments(pb::RangeRoot& root, std::span<const AllocatedSegment> segments) {
  for (const AllocatedSegment& allocated : segments) *root.add_log_segments()->mutable_segment() = allocated.segment;
}

void remove_log_segments(pb::RangeRoot& root, std::span<const SegmentId> segment_ids) {
  auto& listings = *root.mutable_log_segments();
  const auto is_removed = [&](const pb::LogSegment& listing) {
    return std::ranges::count(segment_ids, listing.segment().segment_id()) > 0;
  };
  // NOLINTNEXTLINE(modernize-use-ranges): not a C++20 range.
  listings.erase(std::remove_if(listings.begin(), listings.end(), is_removed), listings.end());
}

RootStore::RootStore(Runtime& runtime, Coordinator& coordinator, ClusterView& view, pb::RangeRoot root,
                     int64_t revision, Callbacks callbacks)
    : runtime_(runtime),
      coordinator_(coordinator),
      view_(view),
      root_(std::move(root)),
      revision_(revision),
      key_(make_root_key(root_.range_id())),
      callbacks_(std::move(callbacks)) {}

Task<Result<void>> RootStore::update_root(std::function<void(pb::RangeRoot&)> modify) {
  const Semaphore::Permit permit = co_await update_lock_.acquire();
  pb::RangeRoot updated = root_;
  modify(updated);
  if (ClusterVersion version = view_.get_cluster_version(); version.number > get_cluster_version().number) {
    ZS_PROBE("root.cluster_version_raised");
    // With the upper bound, a wrong clock would store a time in the far future.
    version.finalization_time_ms = get_cluster_version().number == kMinClusterVersion
                                       ? std::max(version.finalization_time_ms, runtime_.get_min_unix_time_ms())
                                       : get_cluster_version().finalization_time_ms;
    raise_cluster_version(updated, version);
  }
  updated.set_sequence(root_.sequence() + 1);
  const std::string value = updated.SerializeAsString();

  Result<int64_t> revision = co_await coordinator_.compare_and_swap(key_, revision_, value);
  while (!revision && revision.error().code != ErrorCode::kConflict) {
    ZS_PROBE("root.unknown_outcome");
    co_await runtime_.sleep_for(kRetryInterval);
    revision = co_await coordinator_.compare_and_swap(key_, revision_, value);
  }
  // After a conflict no earlier attempt can still apply, so the stored value tells whether one did.
  while (!revision) {
    const Result<CoordinatorEntry> entry = co_await coordinator_.read_key(key_);
    if (!entry) {
      co_await runtime_.sleep_for(kRetryInterval);
    } else if (entry->value == value) {
      ZS_PROBE("root.earlier_attempt_applied");
      revision = entry->revision;
    } else {
      pb::RangeRoot stored;
      if (entry->revision != 0 && stored.ParseFromString(entry->value) && stored.sequence() < root_.sequence()) {
        co_await halt_cluster(entry->revision, stored.sequence(), root_.sequence());
      }
      ZS_PROBE("root.ownership_lost");
      callbacks_.on_ownership_lost("its root was changed by another node");
      co_return make_error(ErrorCode::kNotOwner, "epoch={} of range={:016x} has ended", root_.epoch(),
                           root_.range_id());
    }
  }
  root_ = std::move(updated);
  revision_ = *revision;
  ZS_PROBE("root.updated");
  callbacks_.on_updated();
  co_return {};
}

Task<> RootStore::follow_cluster_version() {
  while (get_cluster_version().number < kMaxClusterVersion) {
    if (view_.get_cluster_version().number <= get_cluster_version().number) {
      co_await view_.get_change_condition().wait();
    } else if (!co_await update_root([](pb::RangeRoot&) {})) {
      co_return;
    }
  }
}

Task<Result<void>> RootStore::confirm_root() {
  {
    const Semaphore::Permit permit = co_await update_lock_.acquire();
    if (co_await coordinator_.commit_transaction({.comparisons = {{key_, revision_}}, .writes = {{kBarrierKey, "1"}}}))
      co_return {};
  }
  co_return co_await update_root([](pb::RangeRoot&) {});
}

Task<> RootStore::report_newer_zone(uint64_t zone_sequence) {
  co_await halt_cluster(revision_, root_.sequence(), zone_sequence);
  callbacks_.on_ownership_lost("a zone is newer than its root");
}

Task<> RootStore::halt_cluster(int64_t root_revision, uint64_t root_sequence, uint64_t known_sequence) {
  const std::string reason = fmt::format(
      "etcd is older than the drives: the root of range {:016x} has sequence={}, but sequence={} was committed",
      root_.range_id(), root_sequence, known_sequence);
  const CoordinatorTransaction transaction{.comparisons = {{key_, root_revision}}, .writes = {{kHaltKey, reason}}};
  while (true) {
    const Result<int64_t> result = co_await coordinator_.commit_transaction(transaction);
    if (has_error(result, ErrorCode::kConflict)) co_return;
    if (result) break;
    co_await runtime_.sleep_for(kRetryInterval);
  }
  ZS_PROBE("root.restore_detected");
  log_error("{}", reason);
}

}  // namespace zonestore
