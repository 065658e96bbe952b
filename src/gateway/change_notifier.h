#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/node_environment.h"
#include "protocol/key_watch_methods.h"

namespace zonestore {

// Tells subscribed gateway threads when a range of this thread commits a change of an object.
class ChangeNotifier {
 public:
  explicit ChangeNotifier(NodeEnvironment environment) : environment_(environment) {}

  void register_handlers(RpcDispatcher& dispatcher);
  void record_change(std::string_view key) {
    if (!watches_.empty()) notify_subscribers(key);
  }

 private:
  struct Watch {
    uint64_t change_token = 0;
    std::map<std::string, TimePoint> expiry_times;  // By the subscriber's address.
  };

  pb::WatchKeyResponse add_subscription(const pb::WatchKeyRequest& request);
  void notify_subscribers(std::string_view key);
  Task<> send_notifications(std::string address);
  Task<> remove_expired_subscriptions();

  NodeEnvironment environment_;
  std::map<std::string, Watch, std::less<>> watches_;  // By index key.
  // By address. An entry exists while its send_notifications() runs.
  std::map<std::string, std::set<std::string>> unsent_keys_;
  TaskScope scope_;
};

}  // namespace zonestore
