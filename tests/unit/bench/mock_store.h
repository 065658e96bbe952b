#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <map>
#include <set>
#include <string>
#include <thread>

#include "http/server.h"

namespace zonestore::bench {

enum class Defect : uint8_t {
  kNone,
  kTransientErrors,
  kRefusesRequests,
  kCorruptsBytes,
  kIgnoresDelete,
  kLosesPut,
  kOmitsLastByte
};

// An in-memory S3 endpoint on its own thread, which implements the requests of the load generator.
class MockStore {
 public:
  // Returns the time for which a request waits before it executes.
  using DelayFunction = std::function<Duration(const HttpHead&)>;

  MockStore(Defect defect, DelayFunction get_delay);
  ~MockStore() { loop_->stop(); }

  const std::string& get_address() const { return address_; }
  uint64_t get_stored_bytes() const { return stored_bytes_; }
  uint64_t get_max_stored_bytes() const { return max_stored_bytes_; }
  size_t get_connection_count() const { return connection_count_; }

 private:
  struct Reply {
    int status = 200;
    HttpHeaders headers;
    std::string body;
  };

  Task<> handle_request(HttpExchange* exchange);
  Reply execute_request(const HttpHead& head, const std::string& body);
  Reply append_object(const std::string& key, uint64_t offset, const std::string& body);
  Reply read_object(std::string object, std::optional<std::string_view> range) const;
  Reply list_objects(const std::string& prefix) const;

  const Defect defect_;
  const DelayFunction get_delay_;
  std::map<std::string, std::string> objects_;
  std::atomic<uint64_t> stored_bytes_ = 0;
  std::atomic<uint64_t> max_stored_bytes_ = 0;
  uint64_t request_count_ = 0;
  std::set<std::string> peer_addresses_;
  std::atomic<size_t> connection_count_ = 0;
  EventLoop* loop_ = nullptr;
  std::promise<std::string> bound_address_;
  std::string address_;
  std::jthread thread_;
};

}  // namespace zonestore::bench
