#pragma once

#include "cluster/coordinator.h"
#include "cluster/coordinator_keys.h"

namespace zonestore {

// Changes whenever a bucket does, so a cache of the buckets reads them again only after it has changed.
struct CatalogRevision {
  int64_t change_revision = 0;
  int64_t rebuild_revision = 0;

  bool operator==(const CatalogRevision&) const = default;
};

// `read` is Coordinator::read_key, or Coordinator::poll_shared_key if the caller may notice a change late.
inline Task<Result<CatalogRevision>> read_catalog_revision(Coordinator& coordinator,
                                                           decltype(&Coordinator::read_key) read) {
  ZS_CO_ASSIGN(const CoordinatorEntry change, co_await (coordinator.*read)(kCatalogRevisionKey));
  ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator.poll_shared_key(kRebuildKey));
  co_return CatalogRevision{change.revision, rebuild.revision};
}

}  // namespace zonestore
