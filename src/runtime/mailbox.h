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
  explicit Mailbox(EventLoop& loop) : post_queue_(loop.get_post_queue()) {}

  // Thread-safe. Returns false if the mailbox is closed.
  bool send_message(Message message) {
    std::unique_lock lock(mutex_);
    if (is_closed_) return false;
    messages_.push_back(std::move(message));
    if (messages_.size() > 1) return true;
    lock.unlock();
    post_queue_->post([weak_self = this->weak_from_this()] {
      if (const auto self = weak_self.lock()) self->not_empty_.notify_all();
    });
    return true;
  }

  // Thread-safe. See PostQueue::expedite_functions().
  void expedite_messages() { post_queue_->expedite_functions(); }

  // Returns one or more messages, in the order of sending.
  Task<std::vector<Message>> receive_messages() {
    while (true) {
      if (std::vector<Message> messages = take_messages(); !messages.empty()) co_return messages;
      co_await not_empty_.wait();
    }
  }

  // Refuses further messages, and returns those that were not received.
  std::vector<Message> close() {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    return std::exchange(messages_, {});
  }

 private:
  std::vector<Message> take_messages() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(messages_, {});
  }

  const std::shared_ptr<PostQueue> post_queue_;
  Condition not_empty_;
  std::mutex mutex_;  // Guards the members below.
  bool is_closed_ = false;
  std::vector<Message> messages_;
};

}  // namespace zonestore
