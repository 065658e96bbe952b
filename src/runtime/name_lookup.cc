#include "runtime/name_lookup.h"

#include <map>
#include <memory>
#include <mutex>

#include "runtime/mailbox.h"

namespace zonestore {
namespace {

using LookupResult = Result<std::vector<SocketAddress>>;
using Waiter = std::shared_ptr<Mailbox<LookupResult>>;

struct RunningLookups {
  std::mutex mutex;
  std::map<std::string, std::vector<Waiter>> waiters;  // By address.
};

// It blocks only if no lookup of `address` is running.
void join_lookup(const HostPort& address, const Waiter& waiter) {
  // It is never destroyed, so that the process can exit during a lookup.
  static auto& lookups = *new RunningLookups();
  std::unique_lock lock(lookups.mutex);
  const auto [entry, is_new] = lookups.waiters.try_emplace(format_host_port(address));
  entry->second.push_back(waiter);
  if (!is_new) return;
  lock.unlock();
  const LookupResult result = resolve_address(address);
  lock.lock();
  const auto ended = lookups.waiters.extract(entry);
  lock.unlock();
  for (const Waiter& mailbox : ended.mapped()) mailbox->send_message(result);
}

}  // namespace

Task<LookupResult> look_up_address(EventLoop& loop, HostPort address) {
  if (is_ip_address(address.host)) co_return resolve_address(address);
  const auto waiter = std::make_shared<Mailbox<LookupResult>>(loop);
  co_await loop.run_blocking([address, waiter] { join_lookup(address, waiter); });
  co_return std::move((co_await waiter->receive_messages()).front());
}

}  // namespace zonestore
