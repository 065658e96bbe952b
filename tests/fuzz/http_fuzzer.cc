// The input is the byte stream of a connection. Its requests must not depend on how it is divided into reads.
#include <vector>

#include "fuzz/fuzz_target.h"
#include "http/message_reader.h"

namespace zonestore {
namespace {

class InputStream final : public Stream {
 public:
  InputStream(std::string_view input, size_t read_size) : input_(input), read_size_(read_size) {}

  bool try_read(TimePoint /*deadline*/, Result<Buffer>& result) override {
    result = Buffer::copy_from(input_.substr(0, read_size_));
    input_.remove_prefix(result->size());
    return true;
  }
  void notify_when_readable(Timer& /*timer*/, TimePoint /*deadline*/) override {}
  Task<Result<void>> write_all(BufferChain /*bytes*/, Duration /*stall_timeout*/) override { co_return {}; }
  Task<> shutdown_write() override { co_return; }
  std::string get_peer_address() const override { return {}; }
  TimePoint get_arrival_time() const override { return {}; }
  void backdate_input(TimePoint /*time*/) override {}
  bool has_peer_closed() const override { return false; }

 private:
  std::string_view input_;
  size_t read_size_;
};

Task<std::vector<std::string>> read_requests(EventLoop& loop, std::string_view input, size_t read_size) {
  InputStream stream(input, read_size);
  MessageReader reader(loop, stream, {.max_header_bytes = 4096, .stall_timeout = 1h});
  std::vector<std::string> requests;
  while (const Result<HttpHead> head = co_await reader.read_head(HttpMessageType::kRequest, loop.get_time() + 1h)) {
    std::string request = fmt::format("{} {} {} ", head->method, head->target, head->headers.size());
    while (!reader.is_body_complete()) {
      const Result<BufferChain> bytes = co_await reader.read_body();
      if (!bytes) co_return requests;
      request += bytes->to_string();
    }
    requests.push_back(request);
  }
  co_return requests;
}

}  // namespace

void fuzz_input(std::string_view input) {
  static EventLoop loop;
  ZS_CHECK(loop.run_task(read_requests(loop, input, 3)) == loop.run_task(read_requests(loop, input, input.size())));
}

}  // namespace zonestore
