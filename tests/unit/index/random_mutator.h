#pragma once

#include <string>

#include "unit/index/index_model.h"

namespace zonestore {

// Applies one random valid operation on a key to both the index and the model.
class RandomMutator {
 public:
  RandomMutator(Runtime& runtime, ObjectIndex& index, IndexModel::value_type& entry, uint64_t lsn)
      : runtime_(runtime), index_(index), key_(entry.first), model_(entry.second), lsn_(lsn) {}

  void apply_mutation();

 private:
  uint64_t draw_below(uint64_t limit) { return runtime_.generate_random() % limit; }
  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(container.begin(), static_cast<ptrdiff_t>(draw_below(container.size())));
  }
  RecordLocation draw_location(uint32_t length);
  std::string draw_attributes();
  pb::ObjectInfo draw_object(uint64_t version);

  void append_chunks(StreamId id);
  void drop_stream(StreamId id);
  void replace_object(uint64_t version);
  void update_object(pb::ObjectInfo& object);
  void mutate_object(pb::ObjectInfo& object);
  void begin_upload();
  void mutate_stream();
  void finish_upload(StreamId id);

  Runtime& runtime_;
  ObjectIndex& index_;
  const std::string& key_;
  KeyModel& model_;
  uint64_t lsn_;
};

}  // namespace zonestore
