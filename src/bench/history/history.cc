#include "bench/history/history.h"

#include <nlohmann/json.hpp>

namespace zonestore::bench {

// NOLINTBEGIN: the library's macros expand to code in its own style.
NLOHMANN_JSON_SERIALIZE_ENUM(Method, {{Method::kAppend, "append"},
                                      {Method::kPut, "put"},
                                      {Method::kDelete, "delete"},
                                      {Method::kGet, "get"},
                                      {Method::kHead, "head"},
                                      {Method::kList, "list"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ListedObject, key, size)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HistoryEvent, method, key, content_id, offset, length, start_us,
                                   last_attempt_start_us, end_us, wait_us, abandoned_attempt_count, last_error, status,
                                   object_size, is_corrupt, listing, is_truncated)
// NOLINTEND

std::string format_event(const HistoryEvent& event) {
  return nlohmann::json(event).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::create_file(const std::string& path) {
  auto writer = std::make_unique<HistoryWriter>();
  writer->path_ = path;
  writer->file_.open(path);
  ZS_TRY(writer->check_stream());
  return writer;
}

void HistoryWriter::write_event(const HistoryEvent& event) {
  const std::string line = format_event(event);
  const std::scoped_lock lock(mutex_);
  file_ << line << '\n';
}

Result<void> HistoryWriter::close_file() {
  const std::scoped_lock lock(mutex_);
  file_.close();
  return check_stream();
}

Result<void> HistoryWriter::check_stream() const {
  if (!file_) return make_error(ErrorCode::kIoError, "cannot write history path={}", path_);
  return {};
}

Result<std::vector<HistoryEvent>> read_history(const std::string& path) {
  std::ifstream file(path);
  std::vector<HistoryEvent> events;
  try {
    for (std::string line; std::getline(file, line);) events.push_back(nlohmann::json::parse(line));
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "history path={} line={}: {}", path, events.size() + 1, error.what());
  }
  if (!file.eof()) return make_error(ErrorCode::kIoError, "cannot read history path={}", path);
  if (events.empty()) return make_error(ErrorCode::kInvalidArgument, "history path={} has no event", path);
  return events;
}

}  // namespace zonestore::bench
