#pragma once

#include "bench/client/response_reader.h"
#include "bench/recorder.h"

namespace zonestore::bench {

// The S3 client of one thread. It retries as a client behind a load balancer would, and records every request.
class S3Client {
 public:
  S3Client(EventLoop& loop, const ClientOptions& options, const ContentPool& pool, Recorder& recorder)
      : loop_(loop),
        options_(options),
        pool_(pool),
        recorder_(recorder),
        builder_(loop, options, pool),
        balancer_(loop, options) {}

  // After an error or the attempt timeout, retries on the next endpoint until the request timeout. An interrupted GET
  // resumes where it stopped.
  Task<Response> execute_request(Request request);
  // Succeeds if the bucket exists already.
  Task<Result<void>> create_bucket();

  RequestBuilder& get_builder() { return builder_; }
  LoadBalancer& get_balancer() { return balancer_; }

 private:
  Task<Result<void>> run_attempt(const Request* request, Connection* connection, Response* response, Duration timeout);
  Task<Result<void>> exchange_messages(const Request* request, Connection* connection, Response* response);
  Duration get_attempt_timeout(const Request& request, int attempt_index) const;
  void record_failed_attempt(const Error& error, const Connection& connection, Response& response);

  EventLoop& loop_;
  const ClientOptions& options_;
  const ContentPool& pool_;
  Recorder& recorder_;
  RequestBuilder builder_;
  LoadBalancer balancer_;
};

}  // namespace zonestore::bench
