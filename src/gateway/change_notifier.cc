#include "gateway/change_notifier.h"

namespace zonestore {
namespace {

constexpr Duration kNotificationTimeout = 1s;
constexpr int kMaxKeysPerNotification = 512;

}  // namespace

void ChangeNotifier::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kWatchKey, [this](const pb::WatchKeyRequest& request) -> Result<pb::WatchKeyResponse> {
    return add_subscription(request);
  });
}

pb::WatchKeyResponse ChangeNotifier::add_subscription(const pb::WatchKeyRequest& request) {
  if (watches_.empty()) scope_.spawn(remove_expired_subscriptions());
  const auto [entry, is_new] = watches_.try_emplace(request.key());
  Watch& watch = entry->second;
  if (is_new) watch.change_token = environment_.runtime.generate_random();
  watch.expiry_times[request.address()] = environment_.runtime.get_time() + kWatchDuration;
  pb::WatchKeyResponse response;
  response.set_change_token(watch.change_token);
  return response;
}

void ChangeNotifier::notify_subscribers(std::string_view key) {
  const auto watch = watches_.find(key);
  if (watch == watches_.end()) return;
  ++watch->second.change_token;
  for (const auto& [address, expiry_time] : watch->second.expiry_times) {
    const auto [unsent, is_new] = unsent_keys_.try_emplace(address);
    unsent->second.emplace(key);
    if (is_new) scope_.spawn(send_notifications(address));
  }
}

// A subscriber that misses a notification finds another change_token at its next renewal.
Task<> ChangeNotifier::send_notifications(std::string address) {
  std::set<std::string>& keys = unsent_keys_.at(address);
  while (!keys.empty()) {
    pb::NotifyChangesRequest request;
    while (!keys.empty() && request.keys_size() < kMaxKeysPerNotification)
      request.add_keys(std::move(keys.extract(keys.begin()).value()));
    std::ignore = co_await call_rpc(environment_.transport, address, kNotifyChanges, request, kNotificationTimeout);
  }
  unsent_keys_.erase(address);
}

Task<> ChangeNotifier::remove_expired_subscriptions() {
  while (!watches_.empty()) {
    co_await environment_.runtime.sleep_for(kWatchRenewalInterval);
    const TimePoint now = environment_.runtime.get_time();
    for (auto watch = watches_.begin(); watch != watches_.end();) {
      std::erase_if(watch->second.expiry_times, [now](const auto& entry) { return entry.second <= now; });
      watch = watch->second.expiry_times.empty() ? watches_.erase(watch) : std::next(watch);
    }
  }
}

}  // namespace zonestore
