#pragma once

#include "base/log.h"
#include "protocol/range.pb.h"

namespace zonestore {

// The entries of a listing, kept serialized. A page of parsed messages needs six allocations per entry and exceeds
// the cache.
class ListEntries {
 public:
  // Dereferencing parses the entry.
  struct Iterator {
    pb::ListEntry operator*() const { return entries->get_entry(index); }
    void operator++() { ++index; }
    bool operator==(const Iterator&) const = default;

    const ListEntries* entries;
    int index;
  };

  void add_entry(const pb::ListEntry& entry) {
    entry.AppendToString(packed_.mutable_data());
    packed_.add_end_offsets(packed_.data().size());
  }

  void add_entries(pb::PackedListEntries other) {
    if (empty()) {
      packed_ = std::move(other);
      return;
    }
    for (const uint32_t offset : other.end_offsets()) packed_.add_end_offsets(packed_.data().size() + offset);
    packed_.mutable_data()->append(other.data());
  }

  void remove_last_entry() {
    packed_.mutable_end_offsets()->RemoveLast();
    packed_.mutable_data()->resize(get_start_offset(size()));
  }

  pb::ListEntry get_entry(int index) const {
    const uint32_t start_offset = get_start_offset(index);
    const auto bytes = std::string_view(packed_.data()).substr(start_offset, packed_.end_offsets(index) - start_offset);
    pb::ListEntry entry;
    ZS_CHECK(entry.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "index={}", index);
    return entry;
  }

  pb::ListEntry get_last_entry() const { return get_entry(size() - 1); }
  pb::PackedListEntries take_message() { return std::move(packed_); }

  int size() const { return packed_.end_offsets_size(); }
  bool empty() const { return size() == 0; }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }

 private:
  uint32_t get_start_offset(int index) const { return index == 0 ? 0 : packed_.end_offsets(index - 1); }

  pb::PackedListEntries packed_;
};

}  // namespace zonestore
