#include "unit/bench/mock_store.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <utility>

namespace zonestore::bench {

MockStore::MockStore(Defect defect, DelayFunction get_delay) : defect_(defect), get_delay_(std::move(get_delay)) {
  std::future<std::string> address = bound_address_.get_future();
  thread_ = std::jthread([this] {
    EventLoop loop;
    loop_ = &loop;
    const auto server = HttpServer::create(loop, {}, [this](auto& exchange) { return handle_request(&exchange); });
    bound_address_.set_value(server.value()->get_address());
    loop.run();
  });
  address_ = address.get();
}

Task<> MockStore::handle_request(HttpExchange* exchange) {
  const auto body = co_await exchange->read_full_body(SIZE_MAX);
  if (!body) co_return;
  const Duration delay = get_delay_ ? get_delay_(exchange->get_request()) : Duration::zero();
  if (delay > Duration::zero()) co_await loop_->sleep_for(delay);
  Reply reply = execute_request(exchange->get_request(), body->to_string());
  max_stored_bytes_ = std::max<uint64_t>(max_stored_bytes_, stored_bytes_);
  const uint64_t fault = defect_ == Defect::kTransientErrors ? ++request_count_ % 50 : 0;
  if (peer_addresses_.emplace(exchange->get_peer_address()).second) ++connection_count_;
  if (fault == 10 || (defect_ == Defect::kRefusesRequests && ++request_count_ % 5 == 0)) reply = {.status = 503};
  if (fault == 20) co_await loop_->sleep_for(1h);
  exchange->start_response(reply.status, reply.headers, reply.body.size());
  if (fault >= 30) reply.body.resize(reply.body.size() / 2);
  std::ignore = co_await exchange->write_body(Buffer::copy_from(reply.body));
}

MockStore::Reply MockStore::execute_request(const HttpHead& head, const std::string& body) {
  const std::string target(head.target);
  if (target.contains('?'))
    return list_objects(absl::StrReplaceAll(target.substr(target.rfind('=') + 1), {{"%2F", "/"}}));
  const size_t bucket_end = target.find('/', 1);
  if (bucket_end == std::string::npos) return {};
  const std::string key = target.substr(bucket_end + 1);
  if (const auto offset = head.find_header("x-amz-write-offset-bytes")) {
    return append_object(key, std::stoull(std::string(*offset)), body);
  }
  if (head.method == "PUT") {
    if (defect_ != Defect::kLosesPut) stored_bytes_ += body.size() - std::exchange(objects_[key], body).size();
    return {};
  }
  if (head.method == "DELETE") {
    if (defect_ != Defect::kIgnoresDelete && objects_.contains(key)) {
      stored_bytes_ -= objects_.extract(key).mapped().size();
    }
    return {.status = 204};
  }
  return objects_.contains(key) ? read_object(objects_[key], head.find_header("range")) : Reply{.status = 404};
}

MockStore::Reply MockStore::append_object(const std::string& key, uint64_t offset, const std::string& body) {
  std::string& object = objects_[key];
  if (offset == object.size()) {
    object += body;
    stored_bytes_ += body.size();
  }
  if (offset > object.size() || object.compare(offset, body.size(), body) != 0) return {.status = 400};
  return {.headers = HttpHeaders().add_header("x-amz-object-size", offset + body.size())};
}

MockStore::Reply MockStore::read_object(std::string object, std::optional<std::string_view> range) const {
  if (defect_ == Defect::kCorruptsBytes) object[object.size() / 2] ^= 1;
  if (defect_ == Defect::kOmitsLastByte && !range) object.pop_back();
  if (!range) return {.body = object};
  const uint64_t first = std::stoull(std::string(range->substr(range->find('=') + 1)));
  const uint64_t last =
      range->ends_with('-') ? object.size() - 1 : std::stoull(std::string(range->substr(range->find('-') + 1)));
  return {
      .status = 206,
      .headers = HttpHeaders().add_header("content-range", fmt::format("bytes {}-{}/{}", first, last, object.size())),
      .body = object.substr(first, last - first + 1)};
}

MockStore::Reply MockStore::list_objects(const std::string& prefix) const {
  std::string xml;
  for (auto entry = objects_.lower_bound(prefix); entry != objects_.end() && entry->first.starts_with(prefix);
       ++entry) {
    xml += fmt::format("<Contents><Key>{}</Key><Size>{}</Size></Contents>", entry->first, entry->second.size());
  }
  return {.body = "<ListBucketResult>" + xml + "</ListBucketResult>"};
}

}  // namespace zonestore::bench
