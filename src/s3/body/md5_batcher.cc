// Only the deprecated interface exposes the hash state.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "s3/body/md5_batcher.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cstring>
#include <list>

namespace zonestore {
namespace {

constexpr size_t kLaneCount = kMd5LaneCount;
constexpr size_t kMinBatchedBytes = 4096;

using Vector [[gnu::vector_size(kLaneCount * sizeof(uint32_t))]] = uint32_t;

// RFC 1321, section 3.4.
constexpr std::array<uint32_t, 64> kSines = {
    0xd76aa478, 0xe8c7b756, 0x242070db, 0xc1bdceee, 0xf57c0faf, 0x4787c62a, 0xa8304613, 0xfd469501,
    0x698098d8, 0x8b44f7af, 0xffff5bb1, 0x895cd7be, 0x6b901122, 0xfd987193, 0xa679438e, 0x49b40821,
    0xf61e2562, 0xc040b340, 0x265e5a51, 0xe9b6c7aa, 0xd62f105d, 0x02441453, 0xd8a1e681, 0xe7d3fbc8,
    0x21e1cde6, 0xc33707d6, 0xf4d50d87, 0x455a14ed, 0xa9e3e905, 0xfcefa3f8, 0x676f02d9, 0x8d2a4c8a,
    0xfffa3942, 0x8771f681, 0x6d9d6122, 0xfde5380c, 0xa4beea44, 0x4bdecfa9, 0xf6bb4b60, 0xbebfbc70,
    0x289b7ec6, 0xeaa127fa, 0xd4ef3085, 0x04881d05, 0xd9d4d039, 0xe6db99e5, 0x1fa27cf8, 0xc4ac5665,
    0xf4292244, 0x432aff97, 0xab9423a7, 0xfc93a039, 0x655b59c3, 0x8f0ccc92, 0xffeff47d, 0x85845dd1,
    0x6fa87e4f, 0xfe2ce6e0, 0xa3014314, 0x4e0811a1, 0xf7537e82, 0xbd3af235, 0x2ad7d2bb, 0xeb86d391};
constexpr std::array<int, 16> kShifts = {7, 12, 17, 22, 5, 9, 14, 20, 4, 11, 16, 23, 6, 10, 15, 21};

struct Lanes {
  std::array<Vector, 4> state{};
  std::array<const char*, kLaneCount> inputs{};
};

// Sets lane `lane` of words[index] to word `index` after `offset` in that lane's input.
[[gnu::always_inline]] inline void load_words(const Lanes& lanes, size_t offset, Vector* words) {
  std::array<Vector, kLaneCount> rows;
  for (size_t lane = 0; lane < kLaneCount; ++lane)
    std::memcpy(&rows[lane], lanes.inputs[lane] + offset, sizeof(Vector));
#pragma unroll
  for (int pass = 0; pass < 3; ++pass) {
    const auto previous = rows;
    for (size_t row = 0; row < kLaneCount / 2; ++row) {
      rows[2 * row] = __builtin_shufflevector(previous[row], previous[row + 4], 0, 8, 1, 9, 2, 10, 3, 11);
      rows[(2 * row) + 1] = __builtin_shufflevector(previous[row], previous[row + 4], 4, 12, 5, 13, 6, 14, 7, 15);
    }
  }
  std::ranges::copy(rows, words);
}

// The loader selects a clone before ThreadSanitizer is initialized, which would crash.
#if defined(__x86_64__) && !__has_feature(thread_sanitizer)
[[gnu::target_clones("avx512vl", "avx2", "default")]]
#endif
void hash_blocks(Lanes& lanes, size_t block_count) {
  for (size_t offset = 0; offset < block_count * MD5_CBLOCK; offset += MD5_CBLOCK) {
    std::array<Vector, 16> words;
    load_words(lanes, offset, words.data());
    load_words(lanes, offset + sizeof(Vector), words.data() + kLaneCount);
    auto [a, b, c, d] = lanes.state;
#pragma unroll
    for (size_t step = 0; step < kSines.size(); ++step) {
      const size_t round = step / 16;
      const std::array word_indexes = {step, (5 * step) + 1, (3 * step) + 5, 7 * step};
      const std::array functions = {d ^ (b & (c ^ d)), (d & b) | (~d & c), b ^ c ^ d, c ^ (b | ~d)};
      // Without volatile, the compiler moves these additions after the one that waits for `b`.
      const volatile Vector partial_sum = a + kSines[step] + words[word_indexes[round] % 16];
      const Vector sum = partial_sum + functions[round];
      const int shift = kShifts[(4 * round) + (step % 4)];
      a = d;
      d = c;
      c = b;
      b += (sum << shift) | (sum >> (32 - shift));
    }
    lanes.state = {lanes.state[0] + a, lanes.state[1] + b, lanes.state[2] + c, lanes.state[3] + d};
  }
}

void set_lane_state(Lanes& lanes, size_t lane, const MD5_CTX& context) {
  const std::array state = {context.A, context.B, context.C, context.D};
  for (size_t index = 0; index < state.size(); ++index) lanes.state[index][lane] = state[index];
}

void advance_context(MD5_CTX& context, const Lanes& lanes, size_t lane, uint64_t byte_count) {
  const uint64_t bit_count = ((uint64_t{context.Nh} << 32) | context.Nl) + (8 * byte_count);
  context = {.A = lanes.state[0][lane],
             .B = lanes.state[1][lane],
             .C = lanes.state[2][lane],
             .D = lanes.state[3][lane],
             .Nl = static_cast<uint32_t>(bit_count),
             .Nh = static_cast<uint32_t>(bit_count >> 32)};
}

}  // namespace

Md5::Md5() { MD5_Init(&context_); }

void Md5::add_bytes(std::string_view bytes) { MD5_Update(&context_, bytes.data(), bytes.size()); }

std::string Md5::finish_digest() {
  std::array<unsigned char, MD5_DIGEST_LENGTH> digest{};
  MD5_Final(digest.data(), &context_);
  return {digest.begin(), digest.end()};
}

size_t Md5Batcher::Job::align_to_block() {
  while (!bytes.empty()) {
    const std::string_view first = bytes.begin()->view();
    if (md5.context_.num == 0 && first.size() >= MD5_CBLOCK) return first.size() / MD5_CBLOCK;
    const std::string_view prefix = first.substr(0, MD5_CBLOCK - md5.context_.num);
    md5.add_bytes(prefix);
    bytes.remove_prefix(prefix.size());
  }
  return 0;
}

Task<> Md5Batcher::add_bytes(Md5& md5, BufferChain bytes) {
  Job job{.md5 = md5, .bytes = std::move(bytes)};
  if (job.bytes.size() >= kMinBatchedBytes) {
    jobs_.push_back(job);
    co_await runtime_.yield();
    if (job.is_linked()) run_jobs(jobs_);
  }
  for (const Buffer& buffer : job.bytes) md5.add_bytes(buffer.view());
}

void Md5Batcher::hash_inputs(std::span<Input> inputs) {
  std::list<Job> jobs;
  IntrusiveList<Job> queue;
  for (Input& input : inputs)
    queue.push_back(jobs.emplace_back(Job{.md5 = input.md5, .bytes = std::move(input.bytes)}));
  run_jobs(queue);
  for (const Job& job : jobs) {
    for (const Buffer& buffer : job.bytes) job.md5.add_bytes(buffer.view());
  }
}

// Leaves the bytes for which too few lanes are busy to their callers.
void Md5Batcher::run_jobs(IntrusiveList<Job>& jobs) {
  boost::container::static_vector<Job*, kLaneCount> running;
  while (true) {
    for (; running.size() < kLaneCount && !jobs.empty(); jobs.pop_front()) running.push_back(&jobs.front());
    if (running.size() < kMinMd5LaneCount) return;
    const auto shortest = std::ranges::min_element(running, {}, &Job::align_to_block);
    const size_t block_count = (*shortest)->align_to_block();
    if (block_count == 0) {
      running.erase(shortest);
      continue;
    }
    Lanes lanes;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const Job& job = *running[lane % running.size()];
      set_lane_state(lanes, lane, job.md5.context_);
      lanes.inputs[lane] = job.bytes.begin()->data();
    }
    hash_blocks(lanes, block_count);
    for (size_t lane = 0; lane < running.size(); ++lane) {
      advance_context(running[lane]->md5.context_, lanes, lane, block_count * MD5_CBLOCK);
      running[lane]->bytes.remove_prefix(block_count * MD5_CBLOCK);
    }
  }
}

}  // namespace zonestore
