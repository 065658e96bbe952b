#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "runtime/event_loop.h"

namespace zonestore {

// A batching queue from any thread to one task. Senders share ownership of it, so they may outlive the receiver and
// its loop. Senders bound the number of messages.
template <typename Message>
class Mailbox : public std::enable_shared_from_this<Mailbox<Message>> {
 public:
  explicit Mailbox(EventLoop& loop) : loop_(&loop) {}

  // Thread-safe. Returns false if the mailbox is closed.
  bool send_message(Message message) {
    const std::scoped_lock lock(mutex_);
    if (loop_ == nullptr) return false;
    messages_.push_back(std::move(message));
    if (messages_.size() == 1) loop_->post([self = this->shared_from_this()] { self->not_empty_.notify_all(); });
    return true;
  }

  // Returns one or more messages, in the order of sending.
  Task<std::vector<Message>> receive_messages() {
    while (true) {
      if (std::vector<Message> messages = take_messages(); !messages.empty()) co_return messages;
      co_await not_empty_.wait();
    }
  }

  // Returns the messages that were not received. The receiver calls it before its loop is destroyed.
  std::vector<Message> close() {
    const std::scoped_lock lock(mutex_);
    loop_ = nullptr;
    return std::exchange(messages_, {});
  }

 private:
  std::vector<Message> take_messages() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(messages_, {});
  }

  Condition not_empty_;
  std::mutex mutex_;  // Guards the members below.
  EventLoop* loop_;
  std::vector<Message> messages_;
};

}  // namespace zonestore
