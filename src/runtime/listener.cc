#include "runtime/listener.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <deque>
#include <map>

#include "base/log.h"
#include "base/probe.h"
#include "runtime/tcp_stream.h"

namespace zonestore {
namespace {

constexpr int kBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.
constexpr uint64_t kMaxAcceptsPerIteration = kMaxUndeliveredConnections / 2;  // Delivery takes an iteration.
// The precision of AcceptedSocket::earliest_arrival_time.
constexpr Duration kIdlePollInterval = 100ms;

// The listeners of this process, by address. SO_REUSEPORT alone hashes connections, which is uneven when they are few.
class ListenerRegistry {
 public:
  using Member = std::shared_ptr<Mailbox<AcceptedSocket>>;

  static ListenerRegistry& get_instance() {
    static ListenerRegistry registry;
    return registry;
  }

  void add_member(const std::string& address, const Member& member) {
    const std::scoped_lock lock(mutex_);
    members_[address].push_back(member);
  }

  void remove_member(const std::string& address, const Member& member) {
    const std::scoped_lock lock(mutex_);
    std::erase(members_[address], member);
    if (members_[address].empty()) members_.erase(address);
  }

  Member select_next_member(const std::string& address) {
    const std::scoped_lock lock(mutex_);
    std::deque<Member>& members = members_[address];
    members.push_back(std::move(members.front()));
    members.pop_front();
    return members.back();
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::deque<Member>> members_;
};

// Accepted sockets inherit it. Without it, a connection that carries no data, such as that of a follower of a silent
// trip, would stay open after its peer has vanished. The probes end it after 3 minutes.
void enable_keep_alive(int socket) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(socket, level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 12);
}

}  // namespace

std::unique_ptr<Stream> AcceptedSocket::create_stream(EventLoop& loop) {
  auto stream = std::make_unique<TcpStream>(loop, std::move(socket));
  stream->backdate_input(earliest_arrival_time);
  return stream;
}

Result<std::unique_ptr<Listener>> Listener::listen(EventLoop& loop, const std::string& address, bool reuse_port,
                                                   ConnectionCallback on_connection) {
  return listen_for_sockets(
      loop, address, reuse_port,
      [&loop, accept = std::move(on_connection)](AcceptedSocket accepted) { accept(accepted.create_stream(loop)); });
}

Result<std::unique_ptr<Listener>> Listener::listen_for_sockets(EventLoop& loop, const std::string& address,
                                                               bool reuse_port, SocketCallback on_connection) {
  ZS_ASSIGN(const HostPort host_port, parse_host_port(address));
  ZS_ASSIGN(const auto candidates, resolve_address(host_port));
  const SocketAddress& resolved = candidates.front();
  ZS_ASSIGN(FileDescriptor socket, open_tcp_socket(resolved));
  enable_keep_alive(socket.get());
  const int option = reuse_port ? 1 : 0;
  if (setsockopt(socket.get(), SOL_SOCKET, SO_REUSEPORT, &option, sizeof(option)) != 0 ||
      bind(socket.get(), resolved.get_pointer(), resolved.size) != 0 || ::listen(socket.get(), kBacklog) != 0) {
    return make_error(ErrorCode::kIoError, "cannot listen on address={}: {}", address, describe_errno());
  }
  std::unique_ptr<Listener> listener(new Listener(loop, std::move(socket), std::move(on_connection)));
  if (listener->watcher_.is_watched()) return listener;
  return make_error(ErrorCode::kIoError, "cannot listen on address={}: {}", address,
                    listener->watcher_.make_watch_error().message);
}

Listener::Listener(EventLoop& loop, FileDescriptor socket, SocketCallback on_connection)
    : loop_(loop),
      socket_(std::move(socket)),
      watcher_(loop, socket_.get()),
      address_(get_local_address(socket_.get()).to_string()),
      on_connection_(std::move(on_connection)),
      mailbox_(std::make_shared<Mailbox<AcceptedSocket>>(loop)) {
  ListenerRegistry::get_instance().add_member(address_, mailbox_);
  scope_.spawn(accept_connections());
  scope_.spawn(deliver_connections());
}

Listener::~Listener() { ListenerRegistry::get_instance().remove_member(address_, mailbox_); }

void Listener::limit_unsent_bytes(int byte_count) {
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count, sizeof(byte_count));
}

Task<> Listener::accept_connections() {
  TimePoint empty_time = loop_.get_time();
  for (uint64_t attempt_count = 1;; ++attempt_count) {
    FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      ListenerRegistry::get_instance().select_next_member(address_)->send_message({std::move(socket), empty_time});
    } else if (errno == EAGAIN) {
      empty_time = loop_.get_time();
      co_await watcher_.readable.changed.wait_for(loop_, kIdlePollInterval);
    } else if (errno != ECONNABORTED) {
      ZS_PROBE("host.accept_failed");
      log_warning("cannot accept a connection on address={}: {}", address_, describe_errno());
      co_await loop_.sleep_for(250ms);
    }
    if (attempt_count % kMaxAcceptsPerIteration == 0) co_await loop_.yield();
  }
}

Task<> Listener::deliver_connections() {
  while (true) {
    for (AcceptedSocket& accepted : co_await mailbox_->receive_messages()) {
      on_connection_(std::move(accepted));
    }
  }
}

}  // namespace zonestore
