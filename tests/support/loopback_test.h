#pragma once

#include <gtest/gtest.h>

#include "base/log.h"
#include "runtime/listener.h"
#include "runtime/tcp_stream.h"

namespace zonestore {

// A fixture with a real EventLoop, for tests that use loopback sockets.
class LoopbackTest : public testing::Test {
 protected:
  static constexpr Duration kTestTimeout = 30s;

  template <typename T>
  static T require_value(Result<T> result) {
    ZS_CHECK(result.has_value(), "{}", result.error().message);
    if constexpr (!std::is_void_v<T>) return *std::move(result);
  }

  // Returns the value of `task`, which must succeed.
  template <typename T>
  T await_value(Task<Result<T>> task) {
    return require_value(loop.run_task(std::move(task)));
  }

  // Returns the error of `task`, which must fail.
  template <typename T>
  Error await_error(Task<Result<T>> task) {
    const Result<T> result = loop.run_task(std::move(task));
    EXPECT_FALSE(result.has_value());
    return result ? Error() : result.error();
  }

  static Task<Result<Buffer>> read_some(Stream& stream, TimePoint deadline) {
    co_return co_await stream.read_some(deadline);
  }

  void run_for(Duration duration) {
    const auto sleep = [&]() -> Task<> { co_await loop.sleep_for(duration); };
    loop.run_task(sleep());
  }

  void wait_until(const std::function<bool()>& predicate) {
    for (const TimePoint deadline = get_deadline(); !predicate(); run_for(1ms)) ASSERT_LT(loop.get_time(), deadline);
  }

  TimePoint get_deadline() const { return loop.get_time() + kTestTimeout; }

  // Returns an address that refuses connections until this test listens on it.
  std::string reserve_address() {
    const SocketAddress address = require_value(resolve_address({.host = "127.0.0.1"})).front();
    const int socket = reserved_sockets_.emplace_back(require_value(open_tcp_socket(address))).get();
    ZS_CHECK(bind(socket, address.get_pointer(), address.size) == 0);
    return get_local_address(socket).to_string();
  }

  // Returns the address of a listener whose connections accept_stream() returns.
  std::string start_listener() {
    const auto accept = [this](std::unique_ptr<Stream> stream) { accepted_streams.push_back(std::move(stream)); };
    listener_ = require_value(Listener::listen(loop, "127.0.0.1:0", /*reuse_port=*/false, accept));
    return listener_->get_address();
  }

  std::unique_ptr<Stream> accept_stream() {
    wait_until([&] { return !accepted_streams.empty(); });
    std::unique_ptr<Stream> stream = std::move(accepted_streams.at(0));
    accepted_streams.erase(accepted_streams.begin());
    return stream;
  }

  std::unique_ptr<Stream> open_stream(const std::string& address) {
    return await_value(connect_stream(loop, address, kTestTimeout));
  }

  void write_text(Stream& stream, std::string_view text) {
    await_value(stream.write_all(Buffer::copy_from(text), kTestTimeout));
  }

  // Reads until the text ends with `suffix` or, if that is empty, until the end of the stream.
  std::string read_text(Stream& stream, std::string_view suffix = {}) {
    std::string text;
    while (suffix.empty() || !text.ends_with(suffix)) {
      const Buffer bytes = await_value(read_some(stream, get_deadline()));
      if (bytes.empty()) break;
      text += bytes.view();
    }
    return text;
  }

  EventLoop loop;
  std::vector<std::unique_ptr<Stream>> accepted_streams;

 private:
  std::vector<FileDescriptor> reserved_sockets_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace zonestore
