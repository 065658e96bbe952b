#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/sync.h"

namespace zonestore {

// FIFO locks by key. A mutation holds its key's lock from validation until commit, so it is validated against
// committed state alone.
class KeyLocks {
  struct Entry {
    Semaphore semaphore{1};
    std::string_view key;
    size_t user_count = 0;
  };
  using Entries = std::map<std::string, Entry, std::less<>>;

  struct UserReleaser {
    void operator()(Entry* entry) const {
      if (--entry->user_count == 0) entries->erase(entries->find(entry->key));
    }
    Entries* entries;
  };

 public:
  // Destruction unlocks the key.
  struct Lock {
    std::unique_ptr<Entry, UserReleaser> user;
    Semaphore::Permit permit;

    Lock() = default;
    Lock(Lock&&) = default;
    Lock& operator=(Lock&&) = delete;
    ~Lock() = default;
  };

  Task<Lock> lock_key(std::string key) {
    auto& [stored_key, entry] = *entries_.try_emplace(std::move(key)).first;
    entry.key = stored_key;
    ++entry.user_count;
    Lock lock;
    lock.user = {&entry, {&entries_}};
    lock.permit = entry.semaphore.try_acquire();
    if (!lock.permit) lock.permit = co_await entry.semaphore.acquire();
    co_return lock;
  }

 private:
  Entries entries_;
};

}  // namespace zonestore
