#pragma once

#include <string>
#include <vector>

#include "gateway/object_service.h"
#include "http/server.h"
#include "s3/auth/key_loader.h"
#include "s3/auth/request_signer.h"
#include "s3/s3_service.h"
#include "support/manual_runtime.h"
#include "support/memory_coordinator.h"
#include "support/memory_record_store.h"

namespace zonestore {

// The time and the key of the examples in the Amazon S3 API Reference.
inline constexpr int64_t kExampleTimeSeconds = 1369353600;
inline constexpr const char* kExampleKeyId = "AKIAIOSFODNN7EXAMPLE";
inline constexpr const char* kExampleSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";

// A store without buckets, so NoSuchBucket shows that the S3 layer accepted a request. A write reads its body first.
class EmptyObjectService : public ObjectService {
 public:
  // Converts to a task of any result type.
  struct NoSuchBucket {
    template <typename T>
    operator Task<Result<T>>() const {  // NOLINT(google-explicit-constructor)
      co_return make_error(ErrorCode::kNoSuchBucket, "the bucket does not exist");
    }
  };

  // NOLINTBEGIN(readability-named-parameter)
  Task<Result<void>> create_bucket(std::string, pb::BucketSettings, const Caller*) override { return NoSuchBucket(); }
  Task<Result<void>> delete_bucket(std::string, const Caller*) override { return NoSuchBucket(); }
  Task<Result<std::vector<std::shared_ptr<const pb::Bucket>>>> list_buckets() override { return NoSuchBucket(); }
  Task<Result<std::shared_ptr<const pb::Bucket>>> get_bucket(std::string) override { return NoSuchBucket(); }
  std::shared_ptr<const pb::Bucket> find_cached_bucket(std::string_view) const override { return nullptr; }
  Task<Result<void>> update_bucket(std::string, std::function<void(pb::BucketSettings&)>, const Caller*) override {
    return NoSuchBucket();
  }
  Task<Result<WriteResponse>> write_object(const ObjectName&, WriteRequest&, BodySource& body) override {
    ZS_CO_TRY(co_await body.read_bytes(body.get_size()));
    ZS_CO_TRY(co_await body.finish_body());
    co_return std::unexpected((co_await head_object({})).error());
  }
  Task<Result<pb::ObjectInfo>> head_object(ObjectName) override { return NoSuchBucket(); }
  Task<Result<std::unique_ptr<ObjectReader>>> open_object(ObjectName, ByteRange) override { return NoSuchBucket(); }
  Task<Result<std::unique_ptr<ObjectFollower>>> follow_object(ObjectName) override { return NoSuchBucket(); }
  Task<Result<std::vector<uint64_t>>> list_object_parts(ObjectName, uint64_t) override { return NoSuchBucket(); }
  Task<Result<void>> delete_object(ObjectName, pb::WriteConditions) override { return NoSuchBucket(); }
  Task<Result<void>> set_tags(ObjectName, pb::ObjectAttributes, pb::WriteConditions) override { return NoSuchBucket(); }
  Task<Result<void>> set_legal_hold(ObjectName, bool, pb::WriteConditions) override { return NoSuchBucket(); }
  Task<Result<void>> record_moved_size(ObjectName, pb::CopiedExtent, bool) override { return NoSuchBucket(); }
  Task<Result<ListPage>> list_objects(ListQuery) override { return NoSuchBucket(); }
  Task<Result<uint64_t>> create_multipart(ObjectName, pb::UploadInfo) override { return NoSuchBucket(); }
  Task<Result<pb::UploadInfo>> get_multipart(ObjectName, uint64_t) override { return NoSuchBucket(); }
  Task<Result<std::vector<pb::UploadInfo>>> list_parts(ObjectName, uint64_t) override { return NoSuchBucket(); }
  Task<Result<pb::ObjectInfo>> complete_multipart(ObjectName, pb::CompleteMultipartOperation) override {
    return NoSuchBucket();
  }
  Task<Result<void>> abort_multipart(ObjectName, uint64_t) override { return NoSuchBucket(); }
  Task<Result<ListPage>> list_multipart_uploads(ListQuery) override { return NoSuchBucket(); }
  Task<Result<pb::ObjectPlacement>> locate_object(ObjectName) override { return NoSuchBucket(); }
  std::string_view find_owner_endpoint(const ObjectName&) const override { return {}; }
  std::optional<std::string> get_unready_reason() const override { return unready_reason; }
  ClusterVersion get_cluster_version() const override { return cluster_version; }

  ClusterVersion cluster_version = kNewClusterVersion;
  std::optional<std::string> unready_reason;
  // NOLINTEND(readability-named-parameter)
};

struct FakeRequest {
  std::string method = "GET";
  std::string target = "/bucket/key";
  RequestSigner::Headers headers = {{"host", "examplebucket.s3.amazonaws.com"}};
  std::string body;
};

class FakeExchange : public HttpExchange {
 public:
  explicit FakeExchange(const FakeRequest& request) : unread_body_(Buffer::copy_from(request.body)) {
    head_ = {.method = request.method, .target = request.target, .content_length = request.body.size()};
    for (const auto& [name, value] : request.headers) head_.headers.push_back({.name = name, .value = value});
  }

  const HttpHead& get_request() const override { return head_; }
  bool is_encrypted() const override { return false; }
  bool is_backlogged() const override { return false; }
  TimePoint get_arrival_time() const override { return {}; }
  bool is_abandoned() const override { return false; }
  void abort_exchange() override { is_aborted = true; }
  std::string_view get_peer_address() const override { return "127.0.0.1:1"; }
  ReadyOrTask<Result<BufferChain>> read_body() override { co_return std::exchange(unread_body_, {}); }
  ReadyOrTask<Result<void>> send_response(int /*status*/, HttpHeaders /*headers*/, BufferChain body) override {
    return write_body(std::move(body));
  }
  void start_response(int /*status*/, HttpHeaders /*headers*/, std::optional<uint64_t> /*content_length*/) override {}
  ReadyOrTask<Result<void>> write_body(BufferChain bytes) override {
    response_body += bytes.to_string();
    co_return {};
  }

  std::string response_body;
  bool is_aborted = false;

 private:
  HttpHead head_;
  BufferChain unread_body_;
};

// An S3Service with the example key, on a virtual clock that starts at the example time.
struct FakeS3Environment {
  struct ExampleRuntime : ManualRuntime {
    int64_t get_unix_time_ms() const override {
      return (kExampleTimeSeconds * 1000) + ((get_time() - start_time) / 1ms);
    }
    TimePoint start_time = get_time();
  };

  FakeRequest sign_request(FakeRequest request, const Credentials& credentials,
                           std::string_view payload_hash = kUnsignedPayload) const {
    RequestSigner(credentials)
        .sign_request(request.method, request.target, payload_hash, runtime.get_unix_time_ms() / 1000, request.headers);
    return request;
  }

  std::function<TimePoint()> get_clock() const {
    return [this] { return runtime.get_time(); };
  }

  // Returns the response body.
  std::string send_request(const FakeRequest& request) {
    FakeExchange exchange(request);
    runtime.run_task(service->handle_request(exchange));
    return exchange.response_body;
  }

  const AccessKey root_key{.access_key_id = kExampleKeyId, .secret_access_key = kExampleSecret};
  const Credentials root_credentials{.access_key_id = kExampleKeyId, .secret_access_key = kExampleSecret};
  const S3Config config{.virtual_host_domain = "store.test"};
  ExampleRuntime runtime;
  MemoryCoordinator coordinator{runtime};
  EmptyObjectService objects;
  KeyRegistry registry{coordinator, "cluster secret of the tests", {root_key}};
  MemoryRecordStore records{runtime};
  KeyCache keys{get_clock()};
  KeyCacheWriter key_writer{keys};
  KeyLoader key_loader{runtime, registry, records, key_writer};
  std::unique_ptr<S3Service> service = S3Service::create(runtime, keys, objects, config);
};

}  // namespace zonestore
