#include "s3/events/event_document.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "protocol/events.h"
#include "s3/object_etag.h"
#include "s3/text.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

constexpr size_t kTypicalRecordSize = 512;

std::string encode_key(std::string_view index_key) {
  std::string text;
  append_percent_encoded(text, get_object_key(index_key), /*keep_slashes=*/true);
  return text;
}

std::string format_time(int64_t unix_time_ms) {
  constexpr size_t kFractionSize = std::string_view("000Z").size();
  std::string text;
  append_iso_time(text, unix_time_ms);
  return text.replace(text.size() - kFractionSize, kFractionSize,
                      fmt::format(FMT_COMPILE("{:03}Z"), unix_time_ms % 1000));
}

std::string format_event_etag(const EventBatch& batch, const EventBatch::Element& element) {
  ObjectFields object;
  object.version = element.event.version();
  object.size = element.event.size();
  object.md5 = Md5Digest(element.event.md5());
  object.part_count = element.event.part_count();
  object.is_appended = element.event.is_appended();
  return format_client_etag(batch.bucket_name, get_object_key(element.key), object);
}

// Appends a record up to the last member of its object, and leaves three braces open. Only `quoted_rule_id` can
// contain characters that JSON escapes.
void open_record(std::string& text, const EventBatch& batch, std::string_view event_name, int64_t time_ms,
                 std::string_view quoted_rule_id, std::string_view index_key, uint64_t sequence) {
  // The bucket's creation time orders the events of a key across buckets of the same name.
  fmt::format_to(std::back_inserter(text),
                 FMT_COMPILE(R"({0}{{"eventVersion":"2.1","eventSource":"zonestore:s3","awsRegion":"us-east-1",)"
                             R"("eventTime":"{1}","eventName":"{2}","s3":{{"s3SchemaVersion":"1.0",)"
                             R"("configurationId":{3},"bucket":{{"name":"{4}","arn":"arn:aws:s3:::{4}"}},)"
                             R"("object":{{"key":"{5}","sequencer":"{6:012X}{7:016X}")"),
                 text.ends_with('[') ? "" : ",", format_time(time_ms), event_name, quoted_rule_id, batch.bucket_name,
                 encode_key(index_key), batch.bucket_created_ms, sequence);
}

}  // namespace

std::string format_event_document(const EventBatch& batch) {
  std::string text = R"({"Records":[)";
  text.reserve(kTypicalRecordSize * (batch.elements.size() + 1));
  if (const std::optional<pb::DroppedEvents>& dropped = batch.dropped) {
    open_record(text, batch, "zonestore:EventsDropped", dropped->last_time_ms(), R"("")", dropped->first_key(),
                dropped->last_sequence());
    text +=
        fmt::format(R"(}}}},"dropped":{{"firstKey":"{}","lastKey":"{}","firstEventTime":"{}","lastEventTime":"{}"}}}})",
                    encode_key(dropped->first_key()), encode_key(dropped->last_key()),
                    format_time(dropped->first_time_ms()), format_time(dropped->last_time_ms()));
  }
  std::string_view rule_id;
  std::string quoted_rule_id = R"("")";
  for (const EventBatch::Element& element : batch.elements) {
    if (std::exchange(rule_id, element.rule_id) != element.rule_id)
      quoted_rule_id = nlohmann::json(element.rule_id).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    const pb::Event& event = element.event;
    open_record(text, batch, kEventNames.at(event.type()), event.time_ms(), quoted_rule_id, element.key,
                event.sequence());
    fmt::format_to(std::back_inserter(text), FMT_COMPILE(R"(,"size":{},"eTag":"{}"}}}}}})"), event.size(),
                   format_event_etag(batch, element));
  }
  return text += "]}";
}

}  // namespace zonestore
