#pragma once

#include <cstddef>
#include <memory>
#include <utility>

#include "runtime/scheduler.h"

namespace zonestore {

// A size-bounded cache without keys: each user owns the slot of its value. It must outlive its slots.
template <typename Value>
class LruCache {
 public:
  class Slot : public ListHook {
   public:
    explicit Slot(LruCache& cache) : cache_(cache) {}
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() { evict_value(); }

    // Returns null on a miss.
    std::shared_ptr<Value> get_value() {
      if (value_) {
        unlink();
        cache_.slots_.push_back(*this);
      }
      return value_;
    }

    // The newest value is kept even if it exceeds the capacity by itself.
    void set_value(std::shared_ptr<Value> value, size_t size_bytes) {
      evict_value();
      while (!cache_.slots_.empty() && cache_.size_bytes_ + size_bytes > cache_.capacity_bytes_) {
        cache_.slots_.front().evict_value();
      }
      value_ = std::move(value);
      size_bytes_ = size_bytes;
      cache_.size_bytes_ += size_bytes;
      cache_.slots_.push_back(*this);
    }

    void evict_value() {
      unlink();
      value_.reset();
      cache_.size_bytes_ -= std::exchange(size_bytes_, 0);
    }

   private:
    LruCache& cache_;
    std::shared_ptr<Value> value_;
    size_t size_bytes_ = 0;
  };

  explicit LruCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

 private:
  size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  IntrusiveList<Slot> slots_;  // Least recently used first.
};

}  // namespace zonestore
