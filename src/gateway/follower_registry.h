#pragma once

#include <map>

#include "gateway/chunk_reader.h"

namespace zonestore {

// The followers of one thread. Those of one version share a feed: one subscription at the key's owner, and one read of
// each append. See journal/following.md.
class FollowerRegistry {
 public:
  FollowerRegistry(NodeEnvironment environment, ClusterView& view, ReadServices reads)
      : environment_(environment), view_(view), reads_(reads) {}

  void register_handlers(RpcDispatcher& dispatcher);
  Task<Result<std::unique_ptr<ObjectFollower>>> follow_object(BucketClient client, std::string key);

 private:
  class Feed;
  class Follower;
  using FeedId = std::pair<std::string, uint64_t>;  // The index key and the version.

  Task<> wake_moved_feeds();

  NodeEnvironment environment_;
  ClusterView& view_;
  ReadServices reads_;
  std::map<FeedId, Feed*> feeds_;  // Its followers own a feed.
  TaskScope scope_;
};

}  // namespace zonestore
