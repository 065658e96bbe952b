#include "unit/index/random_mutator.h"

namespace zonestore {

void RandomMutator::apply_mutation() {
  const uint64_t choice = draw_below(20);
  if (choice < 2) {
    append_chunks({lsn_, 0});
    replace_object(lsn_);
  } else if (choice < 5) {
    begin_upload();
  } else if (choice == 5 && !model_.dropped_ids.empty()) {
    drop_stream(draw_element(model_.dropped_ids));
  } else if (choice < 12 && model_.object) {
    mutate_object(*model_.object);
  } else if (!model_.streams.empty()) {
    mutate_stream();
  }
}

RecordLocation RandomMutator::draw_location(uint32_t length) {
  // The segments of each epoch cross a multiple of 65,536.
  return {.segment_id = (draw_below(3) * 0x7123'4567'89ab'0000) + 0xfff0 + draw_below(40),
          .record_number = static_cast<uint32_t>(draw_below(2) == 0 ? draw_below(4) - 1 : draw_below(UINT32_MAX)),
          .length = length};
}

std::string RandomMutator::draw_attributes() {
  std::string attributes(draw_below(4) * 9, static_cast<char>('a' + draw_below(2)));
  return attributes;
}

pb::ObjectInfo RandomMutator::draw_object(uint64_t version) {
  pb::ObjectInfo object;
  object.set_version(version);
  object.set_size(model_.streams[{version, 0}].size);
  object.set_modified_ms(static_cast<int64_t>(runtime_.generate_random()) >> draw_below(64));
  object.set_md5(std::string(draw_below(2) * 16, static_cast<char>(lsn_)));
  object.set_part_count(static_cast<uint32_t>(draw_below(2) * 10'000));
  object.set_is_appended(draw_below(2) == 0);
  object.set_is_final(draw_below(8) == 0);
  object.set_shares_modified_second(version % 3 == 0);
  object.set_date_lag_s(version % 5 == 0 ? static_cast<uint32_t>(version) : 0);
  object.set_small_append_count(version % 4 == 0 ? object.size() : 0);
  object.set_append_stamp(object.is_appended() ? ~object.size() : 0);
  object.set_attributes(draw_attributes());
  if (draw_below(2) == 0) {
    object.mutable_checksum()->set_algorithm(static_cast<pb::ChecksumAlgorithm>(1 + draw_below(5)));
    object.mutable_checksum()->set_value(std::string(draw_below(9) * 4, static_cast<char>(~lsn_)));
    object.mutable_checksum()->set_is_composite(draw_below(2) == 0);
  }
  return object;
}

void RandomMutator::append_chunks(StreamId id) {
  KeyModel::Stream& stream = model_.streams[id];
  for (uint64_t count = draw_below(draw_below(10) == 0 ? 100 : 4); count > 0; --count) {
    const RecordLocation location = draw_location(static_cast<uint32_t>(draw_below(2) == 0 ? 64 : 1 + draw_below(5)));
    index_.put_chunk(key_, id, stream.size, location);
    stream.chunks[stream.size] = location;
    stream.size += location.length;
  }
}

void RandomMutator::drop_stream(StreamId id) {
  index_.drop_stream(key_, id);
  model_.drop_stream(id);
}

void RandomMutator::replace_object(uint64_t version) {
  const pb::ObjectInfo object = draw_object(version);
  index_.put_object(key_, object);
  if (model_.object) drop_stream({model_.object->version(), 0});
  model_.object = object;
  model_.deleted_ms.reset();
}

void RandomMutator::update_object(pb::ObjectInfo& object) {
  const std::string attributes = object.attributes();
  object = draw_object(object.version());
  index_.update_object(key_, object);
  object.set_attributes(attributes);
}

void RandomMutator::mutate_object(pb::ObjectInfo& object) {
  const uint64_t choice = draw_below(5);
  if (choice == 0) {
    if (draw_below(2) == 0) model_.deleted_ms = runtime_.get_unix_time_ms();
    index_.remove_object(key_, model_.deleted_ms);
    drop_stream({object.version(), 0});
    model_.object.reset();
  } else if (choice == 1) {
    object.set_attributes(draw_attributes());
    index_.set_attributes(key_, object.attributes());
  } else {
    append_chunks({object.version(), 0});
    update_object(object);
  }
}

// Starts a new version, a part of an upload, or a staged append.
void RandomMutator::begin_upload() {
  const bool is_new_version = model_.streams.empty() || draw_below(3) == 0;
  const StreamId id = is_new_version ? StreamId{lsn_, 0} : StreamId{draw_element(model_.streams).first.version, lsn_};
  pb::UploadInfo& upload = model_.streams[id].upload.emplace();
  upload.mutable_id()->set_version(id.version);
  upload.mutable_id()->set_stream(id.stream);
  upload.set_attributes(draw_attributes());
  index_.put_upload(key_, upload);
  append_chunks(id);
}

void RandomMutator::mutate_stream() {
  auto& [id, stream] = draw_element(model_.streams);
  if (stream.upload && draw_below(4) != 0) {
    finish_upload(id);
  } else if (!stream.chunks.empty()) {
    auto& [offset, location] = draw_element(stream.chunks);
    // A live, a dead or no earlier location.
    const RecordLocation earlier = draw_below(2) == 0 ? location : draw_location(location.length);
    if (draw_below(4) != 0) location = draw_location(location.length);  // Otherwise it is a replayed copy.
    const bool is_unique = earlier.record_number + 1 > 3;  // draw_location() repeats the other record numbers.
    index_.put_chunk(key_, id, offset, location, is_unique ? &earlier : nullptr);
  }
}

void RandomMutator::finish_upload(StreamId id) {
  if (draw_below(3) == 0) {
    drop_stream(id);
    return;
  }
  model_.streams[id].upload.reset();
  index_.remove_upload(key_, id);
  if (id.stream == 0) {
    replace_object(id.version);
    return;
  }
  KeyModel::Stream& content = model_.streams[{id.version, 0}];
  content.links.push_back({.object_offset = content.size, .stream = id.stream, .length = model_.streams[id].size});
  if (content.links.back().length == 0) {
    content.links.pop_back();
    return;
  }
  index_.put_link(key_, id.version, content.links.back());
  content.size += content.links.back().length;
}

}  // namespace zonestore
