#include "index/merging_cursor.h"

namespace zonestore::lsm {
namespace {

// Stepping is cheaper than seeking for the few entries of a small object.
constexpr int kMaxStepsBeforeSeek = 3;

void advance_cursor(Cursor& cursor, const EntryKey& target) {
  for (int step = 0; cursor.get_entry() != nullptr && cursor.get_entry()->is_before(target); ++step) {
    if (step == kMaxStepsBeforeSeek) {
      cursor.seek_entry(target);
      return;
    }
    cursor.move_next();
  }
}

// Returns a position above every content entry of the stream; for stream 0, of the version.
Position get_stream_end(StreamId id) {
  return {.id = {.version = id.version, .stream = id.stream == 0 ? UINT64_MAX : id.stream}, .kind = EntryKind::kUpload};
}

}  // namespace

MergingCursor::MergingCursor(const LayerList& layers, Section section, MissingBlocks& missing) : section_(section) {
  for (const auto& layer : layers) cursors_.push_back(layer->create_cursor(section, missing));
}

MergingCursor::MergingCursor(const LayerList& layers, std::string_view name, uint64_t version, MissingBlocks& missing)
    : section_(kContentSection) {
  for (const auto& layer : layers) {
    if (layer->may_contain(name, version)) cursors_.push_back(layer->create_cursor(section_, missing));
  }
}

void MergingCursor::seek_entry(const EntryKey& target) {
  const auto get_tombstone_key = [&](uint64_t stream) {
    const StreamId id{.version = target.position.id.version, .stream = stream};
    return EntryKey{.name = target.name, .position = {.id = id, .kind = EntryKind::kStreamTombstone}};
  };
  const EntryKey start = section_ == kContentSection ? std::min(target, get_tombstone_key(0)) : target;
  inputs_.clear();
  inputs_.reserve(cursors_.size());
  for (const auto& cursor : cursors_) {
    cursor->seek_entry(start);
    inputs_.push_back({.cursor = cursor.get(), .age = inputs_.size()});
  }
  sort_inputs();
  if (start.position == target.position) return;

  for (const EntryKey& tombstone : {get_tombstone_key(0), get_tombstone_key(target.position.id.stream)}) {
    if (target.position <= tombstone.position) break;
    if (tombstone.position != start.position) advance_inputs(tombstone);
    if (get_entry() != nullptr && get_entry()->key == tombstone) {
      skip_stream(tombstone.position.id);
      return;
    }
  }
  advance_inputs(target);
}

void MergingCursor::move_next() {
  if (get_entry()->value.type == ValueType::kStreamTombstone) {
    skip_stream(get_entry()->key.position.id);
    return;
  }
  for (size_t index = 0; index < tied_count_; ++index) inputs_[index].cursor->move_next();
  // Consecutive entries usually come from one layer.
  const Entry* next = inputs_[0].cursor->get_entry();
  if (tied_count_ == 1 && next != nullptr && (inputs_.size() == 1 || next->key < inputs_[1].get_entry().key)) {
    set_entry(next);
  } else {
    sort_inputs();
  }
}

void MergingCursor::skip_name() {
  name_buffer_.assign(get_entry()->key.name).push_back('\0');
  advance_inputs({.name = name_buffer_});
}

void MergingCursor::skip_stream(StreamId id) {
  name_buffer_ = get_entry()->key.name;
  advance_inputs({.name = name_buffer_, .position = get_stream_end(id)});
}

void MergingCursor::advance_inputs(const EntryKey& target) {
  for (const Input& input : inputs_) {
    if (input.get_entry().key >= target) break;
    advance_cursor(*input.cursor, target);
  }
  sort_inputs();
}

void MergingCursor::sort_inputs() {
  std::erase_if(inputs_, [](const Input& input) { return input.cursor->get_entry() == nullptr; });
  const auto precedes = [](const Input& left, const Input& right) {
    const auto order = left.get_entry().key <=> right.get_entry().key;
    return std::is_eq(order) ? left.age < right.age : std::is_lt(order);
  };
  // An insertion sort, because the inputs are few and almost sorted.
  for (size_t end = 1; end < inputs_.size(); ++end) {
    for (size_t index = end; index > 0 && precedes(inputs_[index], inputs_[index - 1]); --index) {
      std::swap(inputs_[index], inputs_[index - 1]);
    }
  }
  select_entry();
}

void MergingCursor::select_entry() {
  set_entry(inputs_.empty() ? nullptr : &inputs_[0].get_entry());
  for (tied_count_ = 1; tied_count_ < inputs_.size(); ++tied_count_) {
    const Entry& older = inputs_[tied_count_].get_entry();
    if (older.key != get_entry()->key) break;
    if (!get_entry()->value.is_partial()) continue;
    folded_ = *get_entry();
    fold_object_values(folded_.value, older.value);
    set_entry(&folded_);
  }
}

}  // namespace zonestore::lsm
