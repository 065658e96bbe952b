#include "cluster/etcd_bucket_cache.h"

#include <algorithm>
#include <set>

#include "cluster/etcd_coordinator.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

EtcdPageRequest make_page_request(int64_t min_store_revision) {
  return {.start = kBucketKeyPrefix, .end = get_prefix_end(kBucketKeyPrefix), .min_store_revision = min_store_revision};
}

}  // namespace

Task<Result<std::vector<CoordinatorEntry>>> EtcdBucketCache::read_buckets() {
  if (entries_.empty()) {
    ZS_CO_ASSIGN(EtcdPage page, co_await coordinator_.read_page(kBucketKeyPrefix, get_prefix_end(kBucketKeyPrefix)));
    if (!page.has_more) co_return std::move(page.entries);
  }
  const Semaphore::Permit lock = co_await lock_.acquire();
  ZS_CO_TRY(co_await update_entries());
  std::vector<CoordinatorEntry> entries;
  entries.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) entries.push_back(entry);
  co_return entries;
}

Task<Result<void>> EtcdBucketCache::update_entries() {
  ZS_CO_ASSIGN(const CoordinatorEntry change, co_await coordinator_.read_key(kCatalogRevisionKey));
  ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator_.read_key(kRebuildKey));
  ZS_CO_ASSIGN(const EtcdPage halt, co_await coordinator_.read_page(kHaltKey, ""));
  // A restored or new etcd uses revisions again.
  if (rebuild.revision != catalog_revision_.rebuild_revision || change.revision < catalog_revision_.change_revision ||
      halt.store_revision < complete_revision_) {
    entries_.clear();
    complete_revision_ = 0;
    is_current_ = false;
  }
  // During a halt, a rebuild writes buckets without changing the catalog's revision.
  const bool is_halted = !halt.entries.empty();
  if (is_current_ && !is_halted && change.revision == catalog_revision_.change_revision) co_return {};
  is_current_ = false;
  catalog_revision_ = {change.revision, rebuild.revision};

  EtcdPage page{.store_revision = halt.store_revision, .has_more = true};
  while (page.has_more) {
    ZS_CO_ASSIGN(page, co_await read_changed_entries(page.store_revision));
  }
  // An etcd that is restored with the same buckets causes no halt, and may reuse any revision after their last change.
  complete_revision_ = std::min(complete_revision_, change.revision);
  if (std::ssize(entries_) != page.key_count) ZS_CO_TRY(co_await erase_deleted_entries(page.store_revision));
  is_current_ = !is_halted;
  co_return {};
}

Task<Result<EtcdPage>> EtcdBucketCache::read_changed_entries(int64_t min_store_revision) {
  EtcdPageRequest request = make_page_request(min_store_revision);
  // With this filter, etcd reads all remaining keys for each page, so the first read has none.
  request.min_mod_revision = complete_revision_ == 0 ? 0 : complete_revision_ + 1;
  request.has_values = true;
  std::optional<EtcdPage> first_page;
  for (bool has_more = true; has_more;) {
    ZS_CO_ASSIGN(EtcdPage page, co_await coordinator_.read_unlogged_page(request));
    has_more = page.has_more;
    if (has_more) request.start = get_key_successor(page.entries.back().key);
    request.min_store_revision = page.store_revision;
    for (CoordinatorEntry& entry : std::exchange(page.entries, {})) {
      CoordinatorEntry& cached = entries_[entry.key];
      cached = std::move(entry);
    }
    if (!first_page) first_page = std::move(page);
  }
  complete_revision_ = first_page->store_revision;
  first_page->store_revision = request.min_store_revision;
  co_return *std::move(first_page);
}

Task<Result<void>> EtcdBucketCache::erase_deleted_entries(int64_t store_revision) {
  EtcdPageRequest request = make_page_request(store_revision);
  request.revision = store_revision;
  std::set<std::string> keys;
  for (bool has_more = true; has_more;) {
    ZS_CO_ASSIGN(EtcdPage page, co_await coordinator_.read_unlogged_page(request));
    has_more = page.has_more;
    if (has_more) request.start = get_key_successor(page.entries.back().key);
    for (CoordinatorEntry& entry : page.entries) keys.insert(std::move(entry.key));
  }
  std::erase_if(entries_, [&](const auto& entry) { return !keys.contains(entry.first); });
  co_return {};
}

}  // namespace zonestore
