#include "index/memtable.h"

namespace zonestore::lsm {
namespace {

// Typical encoded sizes, which make the samples of a memtable comparable with those of a run.
constexpr uint64_t kEncodedKeyBytes = 64;
constexpr uint64_t kEncodedEntryBytes = 4;

constexpr size_t kAllocationsPerKey = 6;

// Copies the bytes of `view` to `storage`, and makes `view` refer to the copy.
void copy_string(std::string_view& view, std::string& storage) {
  if (view != storage) storage = view;
  view = storage;
}

}  // namespace

class Memtable::MemtableCursor final : public Cursor {
 public:
  MemtableCursor(const Memtable& memtable, Section section)
      : memtable_(memtable), section_(section), keys_(memtable.sections_[section]) {}

  void seek_entry(const EntryKey& target) override {
    ends_with_name_ = false;
    seek_slot(target);
  }

  // Saves a search of the ordered map for the next name.
  void seek_within_name(const EntryKey& target) override {
    ends_with_name_ = true;
    seek_slot(target);
  }

  void move_next() override {
    if (++slot_ != entries_->slots.end()) {
      load_slot();
    } else if (ends_with_name_) {
      set_entry(nullptr);
    } else {
      load_key(key_ ? std::next(*key_) : keys_.upper_bound(std::string_view(entries_->name)));
    }
  }

 private:
  void seek_slot(const EntryKey& target) {
    key_.reset();
    entries_ = section_ == kContentSection ? memtable_.find_content_entries(target.name) : nullptr;
    if (entries_ == nullptr) {
      load_key(keys_.lower_bound(target.name));
      if (get_entry() == nullptr || entries_->name != target.name) return;
    }
    // The predecessor may be a chunk or a link that contains the offset.
    slot_ = entries_->slots.upper_bound(target.position);
    if (slot_ != entries_->slots.begin()) --slot_;
    load_slot();
    if (current_.is_before(target)) move_next();
  }

  void load_key(KeyMap::const_iterator key) {
    key_ = key;
    set_entry(nullptr);
    if (key == keys_.end()) return;
    entries_ = key->second.get();
    slot_ = entries_->slots.begin();
    load_slot();
  }

  void load_slot() {
    set_entry(&current_);
    current_.key = {.name = entries_->name, .position = slot_->first};
    if (slot_->second.owned) {
      current_.value = slot_->second.owned->value;
    } else {
      current_.value.type = ValueType::kChunk;
      current_.value.location = slot_->second.location;
    }
  }

  const Memtable& memtable_;
  const Section section_;
  const KeyMap& keys_;
  std::optional<KeyMap::const_iterator> key_;  // Of entries_, unless a hash lookup found them.
  KeyEntries* entries_ = nullptr;
  SlotMap::iterator slot_;
  Entry current_;
  bool ends_with_name_ = false;
};

void Memtable::put_value(const EntryKey& key, EntryValue value) {
  OwnedValue& owned = get_or_create_value(key, value.type);
  if (value.is_partial()) fold_object_values(value, owned.value);
  memory_bytes_ += value.data.size() - owned.data.size();
  copy_string(value.md5, owned.md5);
  copy_string(value.checksum, owned.checksum);
  copy_string(value.data, owned.data);
  copy_string(value.mark, owned.mark);
  owned.value = value;
}

void Memtable::set_object_mark(std::string_view name, std::string_view mark) {
  OwnedValue& owned = *find_content_entries(name)->object;
  copy_string(mark, owned.mark);
  owned.value.mark = mark;
}

void Memtable::put_mark(const EntryKey& key, std::string_view mark) {
  const SlotMap& slots = get_or_create_entries(key).slots;
  if (slots.empty()) mark_summary_.byte_count += key.name.size();
  if (!slots.contains(key.position)) mark_summary_.byte_count += mark.size() + (2 * kEncodedEntryBytes);
  mark_summary_.latest_mark_ms = std::max(mark_summary_.latest_mark_ms, decode_mark_time_ms(mark));
  put_value(key, {.type = ValueType::kMark, .mark = mark});
}

bool Memtable::erase_event(const EntryKey& key) {
  KeyMap& keys = sections_[kEventSection];
  const auto entries = keys.find(key.name);
  if (entries == keys.end()) return false;
  SlotMap& slots = entries->second->slots;
  const auto slot = slots.find(key.position);
  if (slot == slots.end()) return false;
  memory_bytes_ -= sizeof(SlotMap::value_type) + sizeof(OwnedValue) + slot->second.owned->data.size();
  slots.erase(slot);
  if (!slots.empty()) return true;
  memory_bytes_ -= sizeof(KeyMap::value_type) + sizeof(KeyEntries) + key.name.size();
  keys.erase(entries);
  return true;
}

// A new value has `type`, so folding it changes nothing.
Memtable::OwnedValue& Memtable::get_or_create_value(const EntryKey& key, ValueType type) {
  KeyEntries& entries = get_or_create_entries(key);
  const bool is_object = key.position.kind == EntryKind::kObject;
  if (is_object && entries.object != nullptr) return *entries.object;
  std::unique_ptr<OwnedValue>& owned = get_or_create_slot(entries, key.position).owned;
  if (!owned) {
    owned = std::make_unique<OwnedValue>();
    owned->value.type = type;
    memory_bytes_ += sizeof(OwnedValue);
  }
  if (is_object) entries.object = owned.get();
  return *owned;
}

void Memtable::put_chunk(const EntryKey& key, RecordLocation location, bool is_last) {
  KeyEntries& entries = get_or_create_entries(key);
  if (is_last || is_after_last_chunk(key)) entries.last_chunk = key.position;
  get_or_create_slot(entries, key.position).location = location;
}

bool Memtable::is_after_last_chunk(const EntryKey& key) {
  const KeyEntries* entries = find_content_entries(key.name);
  if (entries == nullptr) return false;
  const std::optional<Position>& last = entries->last_chunk;
  return last && last->id == key.position.id && last->offset < key.position.offset;
}

const EntryValue* Memtable::find_object_value(std::string_view name) {
  const KeyEntries* entries = find_content_entries(name);
  return entries == nullptr || entries->object == nullptr ? nullptr : &entries->object->value;
}

void Memtable::discard_entries(size_t entry_count) {
  recent_entries_ = nullptr;
  content_by_name_ = decltype(content_by_name_)();
  size_t discarded_count = 0;
  for (KeyMap& keys : sections_) {
    while (!keys.empty() && discarded_count < entry_count) {
      const auto last = std::prev(keys.end());
      discarded_count += kAllocationsPerKey + last->second->slots.size();
      keys.erase(last);
    }
  }
}

std::unique_ptr<Cursor> Memtable::create_cursor(Section section, MissingBlocks& /*missing*/) const {
  return std::make_unique<MemtableCursor>(*this, section);
}

bool Memtable::may_contain(std::string_view name, uint64_t min_version) const {
  const KeyEntries* entries = find_content_entries(name);
  return entries != nullptr && min_version <= entries->slots.rbegin()->first.id.version;
}

void Memtable::sample_keys(size_t sample_count, std::vector<KeySample>& samples) const {
  const size_t stride = (get_key_count() / sample_count) + 1;
  size_t skipped_count = 0;
  for (const auto& [name, entries] : sections_[kContentSection]) {
    if (++skipped_count < stride) continue;
    skipped_count = 0;
    samples.push_back({.name = std::string(name),
                       .byte_count = stride * (kEncodedKeyBytes + (kEncodedEntryBytes * entries->slots.size()))});
  }
}

Memtable::KeyEntries* Memtable::find_content_entries(std::string_view name) const {
  if (recent_entries_ == nullptr || recent_entries_->name != name) {
    const auto found = content_by_name_.find(name);
    if (found == content_by_name_.end()) return nullptr;
    recent_entries_ = found->second;
  }
  return recent_entries_;
}

Memtable::KeyEntries& Memtable::get_or_create_entries(const EntryKey& key) {
  const Section section = get_section(key.position.kind);
  if (section == kContentSection) {
    if (KeyEntries* entries = find_content_entries(key.name)) return *entries;
  }
  KeyMap& keys = sections_[section];
  auto found = keys.lower_bound(key.name);
  if (found == keys.end() || found->first != key.name) {
    auto entries = std::make_unique<KeyEntries>();
    entries->name = key.name;
    const std::string_view name = entries->name;
    found = keys.try_emplace(found, name, std::move(entries));
    memory_bytes_ += sizeof(KeyMap::value_type) + sizeof(KeyEntries) + name.size();
  }
  if (section == kContentSection) {
    recent_entries_ = found->second.get();
    content_by_name_.emplace(found->first, recent_entries_);
    memory_bytes_ += 2 * sizeof(decltype(content_by_name_)::value_type);
  }
  return *found->second;
}

Memtable::Slot& Memtable::get_or_create_slot(KeyEntries& entries, const Position& position) {
  const size_t previous_size = entries.slots.size();
  Slot& slot =
      entries.slots
          .try_emplace(position.kind == EntryKind::kObject ? entries.slots.begin() : entries.slots.end(), position)
          ->second;
  memory_bytes_ += (entries.slots.size() - previous_size) * sizeof(SlotMap::value_type);
  return slot;
}

}  // namespace zonestore::lsm
