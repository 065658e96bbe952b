#pragma once

#include <atomic>
#include <deque>

#include "rpc/in_process_endpoint.h"
#include "rpc/tcp_transport.h"
#include "runtime/cpu_throttle.h"
#include "runtime/listener.h"
#include "runtime/loop_thread.h"

namespace zonestore {

// Serves the accepted connections of one transport: on its own thread, or on
// TcpTransportOptions::connection_thread_count others. Those do TLS, framing and socket I/O, and pass requests to
// `endpoint`.
class ConnectionServer {
 public:
  ConnectionServer(EventLoop& loop, const TcpTransportOptions& options, InProcessEndpoint& endpoint,
                   RequestCallback on_request);

  void add_connection(AcceptedSocket socket);

 private:
  Task<> serve_connection(EventLoop& loop, CpuThrottle& tls_throttle, AcceptedSocket socket,
                          RequestCallback on_request);
  void log_rejection(const EventLoop& loop, std::string_view reason);
  void forward_request(EventLoop& loop, Frame request, std::shared_ptr<ReplySink> connection);

  EventLoop& loop_;
  CpuThrottle tls_throttle_{loop_};  // Every gateway thread connects at once to a target that has restarted.
  const TcpTransportOptions& options_;
  InProcessEndpoint& endpoint_;
  const RequestCallback on_request_;
  size_t accepted_count_ = 0;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<TimePoint> next_rejection_log_time_;
  TaskScope scope_;
  std::deque<LoopThread> threads_;
};

}  // namespace zonestore
