#pragma once

#include <memory>
#include <string>
#include <unordered_map>

#include "runtime/sync.h"

namespace zonestore {

// The last PUT that released a key's lock before its commit.
struct PipelinedPut {
  uint64_t last_lsn = 0;
  uint64_t version = 0;
};

// FIFO locks by key. A mutation holds its key's lock from validation until commit, so it is validated against
// committed state alone. Only an unconditional PUT releases it earlier, and leaves a PipelinedPut for the next holder.
class KeyLocks {
  struct Entry {
    Semaphore semaphore{1};
    const std::string* key = nullptr;
    size_t user_count = 0;
    PipelinedPut pipelined_put;
  };
  using Entries = std::unordered_map<std::string, Entry>;

  struct UserReleaser {
    void operator()(Entry* entry) const {
      if (--entry->user_count == 0) entries->erase(entries->find(*entry->key));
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

    // Returns a reference that keeps the key's PipelinedPut, but does not lock the key.
    Lock retain_entry() const {
      ++user->user_count;
      Lock reference;
      reference.user = {user.get(), user.get_deleter()};
      return reference;
    }
  };

  // The result has no permit if the key is locked. Then pass it to wait_for_lock().
  Lock try_lock_key(const std::string& key) {
    auto& [stored_key, entry] = *entries_.try_emplace(key).first;
    entry.key = &stored_key;
    ++entry.user_count;
    Lock lock;
    lock.user = {&entry, {&entries_}};
    lock.permit = entry.semaphore.try_acquire();
    return lock;
  }

  static Task<> wait_for_lock(Lock& lock) { lock.permit = co_await lock.user->semaphore.acquire(); }

  Task<Lock> lock_key(std::string key) {
    Lock lock = try_lock_key(key);
    if (!lock.permit) co_await wait_for_lock(lock);
    co_return lock;
  }

 private:
  Entries entries_;
};

}  // namespace zonestore
