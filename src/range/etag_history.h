// Which MD5s a key has had within kMarkLifetimeMs. A request that names such an ETag may have seen its earlier object.
//
// A key that gets conditional writes has an index entry for each MD5. Any other has only a Bloom filter of 64 bits in
// its mark, so that plain overwrites add no entries. About 30 of those fill it, and a false positive costs one wait.
#pragma once

#include "format/log_record.h"
#include "index/object_index.h"

namespace zonestore {

// Remembers the `md5` of the object that `record` replaces or deletes. `mark` is that of this change.
void record_former_md5(std::string_view md5, bool names_etag, KeyMark& mark, LogRecord& record);
// It is a lookup of the index.
Result<bool> may_be_former_md5(ObjectIndex& index, std::string_view key, const KeyMark& mark, std::string_view md5);

}  // namespace zonestore
