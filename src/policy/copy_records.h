#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/object_fields.h"
#include "protocol/range.pb.h"

// A move is a copy and a DELETE, and an append can arrive between the two. So a copy records in its source's
// attributes how much it contains, and a trip that has more is kept when it is deleted. See journal/copy-records.md.
namespace zonestore {

// The fields of pb::ObjectAttributes that describe the object's copies. No client can read them.
class CopyRecord {
 public:
  explicit CopyRecord(std::string_view attributes);

  bool empty() const { return !moved_size_ && !upload_end_offset_ && !replaces_copied_object_; }
  // Whether any recorded copy lacks an append of the object that has `attributes`.
  bool lacks_appends(const ObjectFields& object, std::string_view attributes) const;

  // Returns false if the record already covers `extent`. `version` is the object's.
  bool add_extent(const pb::CopiedExtent& extent, uint64_t version);
  // Returns the record of an object that replaces this one, and is no self-copy.
  CopyRecord make_successor() const;
  // Returns the fields, which are appended to attributes without a record.
  std::string serialize_fields() const;

 private:
  std::optional<uint64_t> moved_size_;
  uint64_t upload_hash_ = 0;
  std::optional<uint64_t> upload_end_offset_;
  bool replaces_copied_object_ = false;
};

pb::CopiedExtent make_whole_extent(const ObjectFields& source);

// Returns the serialized `attributes` without the fields of a CopyRecord. All other bytes are unchanged.
std::string remove_copy_record(std::string_view attributes);

}  // namespace zonestore
