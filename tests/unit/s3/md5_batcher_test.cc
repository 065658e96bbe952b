#include "s3/body/md5_batcher.h"

#include <gtest/gtest.h>

#include <random>

#include "runtime/event_loop.h"
#include "runtime/task_scope.h"
#include "s3/text.h"
#include "support/random_bytes.h"

namespace zonestore {
namespace {

class Md5BatcherTest : public testing::Test {
 protected:
  // Hashes a body in pieces and buffers of random sizes, and compares the digest with OpenSSL's.
  Task<> verify_digest(size_t size) {
    const std::string body = make_random_bytes(size, size);
    Md5 md5;
    for (Buffer remaining = Buffer::copy_from(body); !remaining.empty();) {
      BufferChain piece;
      for (const size_t max_size : {20'000, 70, 200, 20'000}) {
        piece.append(remaining.take_prefix(std::min(random_() % max_size, remaining.size())));
      }
      co_await batcher_.add_bytes(md5, std::move(piece));
    }
    Md5 expected;
    expected.add_bytes(body);
    EXPECT_EQ(md5.finish_digest(), expected.finish_digest()) << "size=" << size;
  }

  EventLoop loop_;
  Md5Batcher batcher_{loop_};
  std::mt19937_64 random_;
  TaskScope scope_;
};

TEST_F(Md5BatcherTest, MatchesRfc1321Example) {
  Md5 md5;
  loop_.run_task(batcher_.add_bytes(md5, Buffer::copy_from("abc")));
  EXPECT_EQ(encode_hex(md5.finish_digest()), "900150983cd24fb0d6963f7d28e17f72");
}

TEST_F(Md5BatcherTest, MatchesOpenSslAtEachConcurrency) {
  for (int body_count = 1; body_count <= 20; ++body_count) {
    for (int index = 0; index < body_count; ++index) scope_.spawn(verify_digest(random_() % 200'000));
    loop_.run_task(scope_.join_tasks());
  }
}

TEST_F(Md5BatcherTest, SkipsCancelledCaller) {
  TaskScope cancelled;
  cancelled.spawn(verify_digest(100'000));
  scope_.spawn([&]() -> Task<> {
    cancelled.cancel_tasks();
    co_await verify_digest(100'001);
  });
  scope_.spawn(verify_digest(100'002));
  loop_.run_task(scope_.join_tasks());
}

}  // namespace
}  // namespace zonestore
