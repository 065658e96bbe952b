#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <string>
#include <vector>

#include "protocol/key_mark.h"
#include "protocol/keys.h"
#include "runtime/sync.h"

namespace zonestore {

// The last PUT that released a key's lock before its commit.
struct PipelinedPut {
  uint64_t last_lsn = 0;
  uint64_t version = 0;
  int64_t modified_ms = 0;
  Md5Digest md5;
  KeyMark mark;
};

// The beginnings and commits of parts that released a key's lock before their commit. Those of different parts commute,
// because none reads what another writes.
class PipelinedParts {
 public:
  // `stream` is that of the part's staged body, or 0.
  void add_write(uint64_t stream, uint64_t lsn, uint64_t committed_lsn) {
    std::erase_if(writes_, [&](const Write& write) { return write.lsn <= committed_lsn; });
    writes_.push_back({stream, lsn});
  }
  // Both return 0 if there is no such write.
  uint64_t get_last_lsn() const { return writes_.empty() ? 0 : writes_.back().lsn; }
  uint64_t find_last_lsn(uint64_t stream) const {
    const auto write = std::ranges::find(writes_.rbegin(), writes_.rend(), stream, &Write::stream);
    return stream == 0 || write == writes_.rend() ? 0 : write->lsn;
  }

 private:
  struct Write {
    uint64_t stream = 0;
    uint64_t lsn = 0;
  };

  std::vector<Write> writes_;
};

// FIFO locks by key. A mutation holds its key's lock from validation until commit, so it is validated against
// committed state alone. Only an unconditional PUT and a part release it earlier, and leave a record for the next
// holder.
class KeyLocks {
  struct Entry {
    Semaphore semaphore{1};
    size_t user_count = 0;
    PipelinedPut pipelined_put;
    PipelinedParts pipelined_parts;
    std::string key;
  };

  struct UserReleaser {
    void operator()(Entry* entry) const {
      if (--entry->user_count > 0) return;
      const auto position = locks->entries_.find(entry->key);
      locks->spare_entries_.push_back(std::move(position->second));
      locks->entries_.erase(position);
    }
    KeyLocks* locks;
  };

 public:
  // Destruction unlocks the key. Without a permit, it only keeps the key's PipelinedPut and PipelinedParts.
  struct Lock {
    std::unique_ptr<Entry, UserReleaser> user;
    Semaphore::Permit permit;

    Lock() = default;
    Lock(Lock&&) = default;
    Lock& operator=(Lock&& other) noexcept {
      permit = std::move(other.permit);  // The previous permit refers to the previous entry.
      user = std::move(other.user);
      return *this;
    }
    ~Lock() = default;

    void release() { *this = {}; }
  };

  // The result has no permit if the key is locked. Then pass it to wait_for_lock().
  Lock try_lock_key(const std::string& key) {
    if (spare_entries_.empty()) spare_entries_.push_back(std::make_unique<Entry>());
    std::unique_ptr<Entry>& spare = spare_entries_.back();
    spare->key = key;
    spare->pipelined_put = {};
    spare->pipelined_parts = {};
    const auto [position, is_new] = entries_.try_emplace(spare->key);
    if (is_new) {
      position->second = std::move(spare);
      spare_entries_.pop_back();
    }
    Entry& entry = *position->second;
    ++entry.user_count;
    Lock lock;
    lock.user = {&entry, {this}};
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
  boost::unordered_flat_map<std::string_view, std::unique_ptr<Entry>, KeyHash> entries_;
  std::vector<std::unique_ptr<Entry>> spare_entries_;  // At most as many as were ever in use at once.
};

}  // namespace zonestore
