#pragma once

#include <span>
#include <string>

#include "bench/client/s3_client.h"

namespace zonestore::bench {

enum class DeleteState : uint8_t { kNotSent, kSent, kAcknowledged };

// What the only writer of an object knows about it.
struct TrackedObject {
  // Returns the key up to and including its last slash.
  std::string_view get_prefix() const { return std::string_view(key).substr(0, key.rfind('/') + 1); }

  std::string key;
  Content content;
  bool is_trip = false;  // Any other object has exactly one block.
  // An abandoned attempt or an overwrite may have replaced the object. Only `bench check` can then judge a read.
  bool is_indeterminate = false;
  bool has_abandoned_attempt = false;
  DeleteState delete_state = DeleteState::kNotSent;
  uint64_t acknowledged_size = 0;
  uint64_t sent_size = 0;
  std::optional<size_t> owner_index;
};

// Sends requests for tracked objects, and records a violation when a response contradicts what was acknowledged.
// An object must outlive its requests. The methods fill in the fields of `request` that follow from the object.
class VerifyingClient {
 public:
  VerifyingClient(S3Client& client, Recorder& recorder) : client_(client), recorder_(recorder) {}

  // Appends one block, and returns whether it was acknowledged. The duplicate is concurrent with the original.
  Task<bool> append_chunk(TrackedObject* trip, Request request = {}, bool send_duplicate = false);
  Task<> put_object(TrackedObject* object, Request request = {});
  Task<> delete_object(TrackedObject* object, Request request = {});
  // By default, a GET of the whole object.
  Task<> read_object(TrackedObject* object, Request request = {});
  // Lists the common prefix of `objects`, and checks their entries.
  Task<> list_objects(std::span<const TrackedObject* const> objects, Request request = {});

 private:
  struct Expectation;

  Task<Response> send_request(TrackedObject* object, Request request);
  void check_observation(const Expectation& expectation, std::optional<uint64_t> size, const Response& response);

  S3Client& client_;
  Recorder& recorder_;
};

}  // namespace zonestore::bench
