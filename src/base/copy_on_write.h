#pragma once

#include <memory>

namespace zonestore {

// A value whose copies share their memory until one of them is edited.
template <typename Value>
class CopyOnWrite {
 public:
  const Value& operator*() const { return *value_; }
  const Value* operator->() const { return value_.get(); }

  // Invalidates earlier references. If another thread has had a copy, the caller must keep a second one meanwhile,
  // because the reference count does not synchronize with that thread's reads.
  Value& edit_value() {
    if (value_.use_count() > 1) value_ = std::make_shared<Value>(*value_);
    return *value_;
  }

 private:
  std::shared_ptr<Value> value_ = std::make_shared<Value>();
};

}  // namespace zonestore
