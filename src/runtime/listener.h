#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/mailbox.h"
#include "runtime/stream.h"

namespace zonestore {

// The descriptors that a listener holds before its server can refuse them.
inline constexpr uint64_t kMaxUndeliveredConnections = 96;

struct AcceptedSocket {
  // Takes `socket`.
  std::unique_ptr<Stream> create_stream(EventLoop& loop);

  FileDescriptor socket;
  TimePoint earliest_arrival_time;  // When the accept queue was last empty.
};

// Accepts TCP connections until it is destroyed. Input that waited in the accept queue is backdated.
class Listener {
 public:
  using ConnectionCallback = std::function<void(std::unique_ptr<Stream>)>;
  using SocketCallback = std::function<void(AcceptedSocket)>;

  // Listens on HOST:PORT; port 0 selects a free port. It blocks while it resolves HOST. With `reuse_port`, several
  // threads may listen on one address, and the process distributes its connections among them in round-robin order.
  static Result<std::unique_ptr<Listener>> listen(EventLoop& loop, const std::string& address, bool reuse_port,
                                                  ConnectionCallback on_connection);
  // Like listen(), for a caller that passes the sockets to other threads.
  static Result<std::unique_ptr<Listener>> listen_for_sockets(EventLoop& loop, const std::string& address,
                                                              bool reuse_port, SocketCallback on_connection);
  ~Listener();

  // The numeric HOST:PORT that is bound.
  const std::string& get_address() const { return address_; }
  // See Stream::prioritize_events(). It does not apply to the accepted streams.
  void prioritize_events() { watcher_.prioritize_events(); }
  // Writes to streams that are accepted from now on wait while the kernel holds `byte_count` unsent bytes. Bytes in
  // flight do not count, so it does not limit the throughput of a long path.
  void limit_unsent_bytes(int byte_count);

 private:
  Listener(EventLoop& loop, FileDescriptor socket, SocketCallback on_connection);
  Task<> accept_connections();
  Task<> deliver_connections();

  EventLoop& loop_;
  FileDescriptor socket_;
  DescriptorWatcher watcher_;
  std::string address_;
  SocketCallback on_connection_;
  std::shared_ptr<Mailbox<AcceptedSocket>> mailbox_;
  TaskScope scope_;
};

}  // namespace zonestore
