#include "gateway/follower_registry.h"

#include "protocol/key_watch_methods.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

constexpr uint64_t kMaxReadBytes = uint64_t{256} << 10;
constexpr Duration kSubscriptionTimeout = 500ms;
constexpr Duration kRetryDelay = 250ms;

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded || error.is_outcome_unknown();
}

Task<Result<BufferChain>> read_all_bytes(ObjectReader& reader) {
  BufferChain bytes;
  while (bytes.size() < reader.get_end_offset() - reader.get_start_offset()) {
    ZS_CO_ASSIGN(BufferChain batch, co_await reader.read_next());
    bytes.append(std::move(batch));
  }
  co_return bytes;
}

}  // namespace

// Tracks one version. All that it publishes comes from reads, which pass the owner's barrier.
class FollowerRegistry::Feed : public std::enable_shared_from_this<Feed> {
 public:
  Feed(FollowerRegistry& registry, FeedId id, BucketClient client, const pb::ObjectInfo& object)
      : size(object.size()),
        is_closed(object.is_final()),
        registry_(registry),
        id_(std::move(id)),
        client_(std::move(client)) {
    registry_.feeds_[id_] = this;
    scope_.spawn(track_object());
  }
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;
  ~Feed() {
    const auto entry = registry_.feeds_.find(id_);
    if (entry != registry_.feeds_.end() && entry->second == this) registry_.feeds_.erase(entry);
  }

  void request_read() {
    needs_read_ = true;
    work_arrived_.notify_all();
  }

  void check_owner() {
    if (find_owner() != owner_) work_arrived_.notify_all();
  }

  Task<Result<std::unique_ptr<ObjectReader>>> open_range(uint64_t offset, uint64_t max_bytes) {
    pb::ReadOperation read;
    read.set_version(id_.second);
    read.set_start_offset(offset);
    read.set_end_offset(offset + std::min(max_bytes, kMaxReadBytes));
    return ChunkReader::open_object(registry_.reads_, client_, std::string(get_object_key(id_.first)), std::move(read));
  }

  Runtime& get_runtime() const { return registry_.environment_.runtime; }

  uint64_t size = 0;
  bool is_closed = false;
  Result<void> status;
  // The bytes from the previous size on, only while the followers that waited for them run.
  uint64_t new_bytes_offset = 0;
  BufferChain new_bytes;
  Condition changed;

 private:
  using Owner = std::pair<std::string, uint64_t>;  // The address and the epoch.

  Owner find_owner() const {
    const RangeRoute* route = registry_.view_.find_route(id_.first);
    return route == nullptr ? Owner() : Owner(route->owner_address, route->epoch);
  }

  // A read follows each new subscription, so a change is either seen by that read or notified.
  Task<> track_object() {
    Runtime& runtime = get_runtime();
    TimePoint renewal_time;
    while (status && !is_closed) {
      if (find_owner() != owner_ || runtime.get_time() >= renewal_time) {
        const bool is_subscribed = co_await renew_subscription();
        renewal_time = runtime.get_time() + (is_subscribed ? kWatchRenewalInterval : kRetryDelay);
      }
      if (!std::exchange(needs_read_, false)) {
        if (find_owner() == owner_) co_await work_arrived_.wait_until(runtime, renewal_time);
      } else if (Result<void> result = co_await publish_change(); !result && is_transient(result.error())) {
        needs_read_ = true;
        co_await work_arrived_.wait_for(runtime, kRetryDelay);
      } else if (!result) {
        status = std::move(result);
        changed.notify_all();
      }
    }
  }

  // After a failure, the read reports the unresponsive owner and refreshes the cluster map.
  Task<bool> renew_subscription() {
    const Owner previous_owner = std::exchange(owner_, find_owner());
    RpcTransport& transport = registry_.environment_.transport;
    std::optional<uint64_t> token;
    if (!owner_.first.empty()) {
      pb::WatchKeyRequest request;
      request.set_key(id_.first);
      request.set_address(transport.get_address());
      const auto response = co_await call_rpc(transport, owner_.first, kWatchKey, request, kSubscriptionTimeout);
      if (response) token = response->message.change_token();
    }
    needs_read_ |= !token || token != change_token_ || owner_ != previous_owner;
    change_token_ = token;
    co_return token.has_value();
  }

  Task<Result<void>> publish_change() {
    ZS_CO_ASSIGN(const std::unique_ptr<ObjectReader> reader, co_await open_range(size, kMaxReadBytes));
    const pb::ObjectInfo& object = reader->get_object();
    if (object.size() == size && !object.is_final()) co_return {};
    // After a failure, each follower reads the bytes itself.
    if (changed.has_waiters()) new_bytes = (co_await read_all_bytes(*reader)).value_or(BufferChain());
    new_bytes_offset = std::exchange(size, object.size());
    is_closed = object.is_final();
    changed.notify_all();
    co_await get_runtime().yield();
    new_bytes = {};
    co_return {};
  }

  FollowerRegistry& registry_;
  const FeedId id_;
  const BucketClient client_;
  Owner owner_;  // Of the last subscription.
  std::optional<uint64_t> change_token_;
  bool needs_read_ = false;
  Condition work_arrived_;
  TaskScope scope_;
};

class FollowerRegistry::Follower final : public ObjectFollower {
 public:
  Follower(std::shared_ptr<Feed> feed, pb::ObjectInfo object) : feed_(std::move(feed)), object_(std::move(object)) {}

  const pb::ObjectInfo& get_object() const override { return object_; }
  // A feed that existed before this follower may not yet have seen the state of `object_`.
  uint64_t get_size() const override { return std::max(object_.size(), feed_->size); }
  bool is_closed() const override { return object_.is_final() || feed_->is_closed; }
  Result<void> check_version() const override { return feed_->status; }

  Task<Result<BufferChain>> read_bytes(uint64_t offset, uint64_t max_bytes) override {
    if (offset >= feed_->new_bytes_offset && offset - feed_->new_bytes_offset < feed_->new_bytes.size()) {
      BufferChain bytes = feed_->new_bytes;
      bytes.remove_prefix(offset - feed_->new_bytes_offset);
      co_return bytes.take_prefix(std::min<uint64_t>(bytes.size(), max_bytes));
    }
    Result<BufferChain> bytes = co_await read_stored_bytes(offset, max_bytes);
    if (bytes || !is_transient(bytes.error())) co_return bytes;
    co_await feed_->get_runtime().sleep_for(kRetryDelay);
    co_return BufferChain();
  }

  Task<Result<void>> wait_for_change(Duration timeout) override {
    if (feed_->status) co_await feed_->changed.wait_for(feed_->get_runtime(), timeout);
    co_return feed_->status;
  }

 private:
  Task<Result<BufferChain>> read_stored_bytes(uint64_t offset, uint64_t max_bytes) {
    ZS_CO_ASSIGN(const auto reader, co_await feed_->open_range(offset, std::min(max_bytes, get_size() - offset)));
    co_return co_await read_all_bytes(*reader);
  }

  const std::shared_ptr<Feed> feed_;
  const pb::ObjectInfo object_;
};

void FollowerRegistry::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kNotifyChanges, [this](const pb::NotifyChangesRequest& request) {
    for (const std::string& key : request.keys()) {
      for (auto entry = feeds_.lower_bound({key, 0}); entry != feeds_.end() && entry->first.first == key; ++entry)
        entry->second->request_read();
    }
    return Result<pb::NotifyChangesResponse>();
  });
}

Task<Result<std::unique_ptr<ObjectFollower>>> FollowerRegistry::follow_object(BucketClient client, std::string key) {
  pb::RangeRequest request;
  request.mutable_read();
  ZS_CO_ASSIGN(pb::RangeResponse response, co_await client.send_request(key, request));
  client.stop_reporting_generation();  // The feed may outlive this request.
  FeedId id(request.key(), response.object().version());
  std::shared_ptr<Feed> feed;
  if (const auto entry = feeds_.find(id); entry != feeds_.end()) {
    // A feed that has failed is replaced, because a restored object has its earlier version.
    if (entry->second->status) feed = entry->second->shared_from_this();
  }
  if (!feed) feed = std::make_shared<Feed>(*this, std::move(id), std::move(client), response.object());
  if (scope_.empty()) scope_.spawn(wake_moved_feeds());
  co_return std::make_unique<Follower>(std::move(feed), std::move(*response.mutable_object()));
}

Task<> FollowerRegistry::wake_moved_feeds() {
  while (!feeds_.empty()) {
    co_await view_.get_change_condition().wait();
    for (const auto& [id, feed] : feeds_) feed->check_owner();
  }
}

}  // namespace zonestore
