#include "rpc/connection_sharing.h"

#include "base/log.h"

namespace zonestore {
namespace {

constexpr Duration kRateWindow = 1s;
constexpr uint32_t kMinFrequentCallCount = 20;
// Bounds the rate of handshakes for a peer whose calls come in bursts.
constexpr Duration kFrequentDuration = 5s;
// Longer than an iteration of a saturated event loop.
constexpr Duration kMaxKeeperDelay = 200ms;

}  // namespace

void CallRateMeter::record_call(TimePoint now) {
  if (now >= window_end_time_) {
    window_end_time_ = now + kRateWindow;
    call_count_ = 0;
  }
  if (++call_count_ == kMinFrequentCallCount) frequent_end_time_ = now + kFrequentDuration;
}

ConnectionSharing::ConnectionSharing(EventLoop& loop, std::shared_ptr<TransportGroup> group, size_t thread_index,
                                     StartFunction start_call)
    : loop_(loop),
      group_(std::move(group)),
      thread_(group_->threads_.at(thread_index)),
      start_call_(std::move(start_call)) {
  ZS_CHECK(thread_.mailbox == nullptr);
  thread_.mailbox = std::make_shared<Mailbox<SharedCall>>(loop);
  thread_.is_running = true;
  scope_.spawn(receive_calls());
}

ConnectionSharing::~ConnectionSharing() {
  thread_.is_running = false;
  thread_.mailbox->close();
}

bool ConnectionSharing::accepts_calls(size_t keeper_index) const {
  const TransportGroup::Thread& keeper = group_->threads_[keeper_index];
  return keeper.is_running && keeper.oldest_call_time.load() > loop_.get_time() - kMaxKeeperDelay;
}

void ConnectionSharing::hand_off_call(size_t keeper_index, SharedCall call) {
  TransportGroup::Thread& keeper = group_->threads_[keeper_index];
  TimePoint none = TimePoint::max();
  keeper.oldest_call_time.compare_exchange_strong(none, call.start_time);
  keeper.mailbox->send_message(std::move(call));
}

Task<> ConnectionSharing::receive_calls() {
  while (true) {
    std::vector<SharedCall> calls = co_await thread_.mailbox->receive_messages();
    thread_.oldest_call_time = TimePoint::max();
    for (SharedCall& call : calls) scope_.start_task(send_call(std::move(call)));
  }
}

Task<> ConnectionSharing::send_call(SharedCall shared) {
  shared.options.timeout -= std::max(Duration(), loop_.get_time() - shared.start_time);
  if (shared.options.timeout <= Duration()) {
    shared.responder.send_reply(make_error(ErrorCode::kTimeout, "the call expired in the queue of another thread"));
    co_return;
  }
  RpcCall call;
  start_call_(call, shared.address, shared.options, std::move(shared.request));
  shared.responder.send_reply(co_await call);
}

}  // namespace zonestore
