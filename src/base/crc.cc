#include "base/crc.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace zonestore {
namespace {

// Polynomials over GF(2) modulo a CRC's generator, in reflected form: the top bit is the coefficient of x^0.
template <typename Word, Word Generator>
struct Polynomials {
  static constexpr Word kOne = Word{1} << (std::numeric_limits<Word>::digits - 1);

  static constexpr Word multiply(Word left, Word right) {
    Word product = 0;
    for (; left != 0; left <<= 1) {
      product ^= right & -(left / kOne);
      right = (right >> 1) ^ (Generator & -(right & 1));
    }
    return product;
  }

  static constexpr Word compute_power(Word base, uint64_t exponent) {
    Word power = kOne;
    for (; exponent != 0; exponent >>= 1, base = multiply(base, base)) {
      if ((exponent & 1) != 0) power = multiply(power, base);
    }
    return power;
  }

  // Returns crc * x^(8 * byte_count). The factors of recent lengths are cached.
  static Word shift_crc(Word crc, uint64_t byte_count) {
    struct CacheEntry {
      uint64_t byte_count = 0;
      Word factor = kOne;
    };
    thread_local std::array<CacheEntry, 61> cache;
    CacheEntry& entry = cache[byte_count % cache.size()];
    if (entry.byte_count != byte_count) entry = {byte_count, compute_power(kOne >> 8, byte_count)};
    return multiply(entry.factor, crc);
  }
};

using Crc32Polynomials = Polynomials<uint32_t, 0xEDB88320>;
using Crc32cPolynomials = Polynomials<uint32_t, 0x82F63B78>;
using Crc64Polynomials = Polynomials<uint64_t, 0x9A6C9329AC4BC9B5>;

// The update_crc64 functions take and return the register, which is the complement of the CRC.
uint64_t update_crc64_by_table(uint64_t crc, std::string_view bytes) {
  static constexpr auto kTable = [] {
    std::array<uint64_t, 256> table{};
    for (size_t byte = 0; byte < table.size(); ++byte) {
      table[byte] = Crc64Polynomials::multiply(Crc64Polynomials::kOne >> 8, byte);
    }
    return table;
  }();
  for (const char byte : bytes) crc = kTable[(crc ^ static_cast<uint8_t>(byte)) & 0xFF] ^ (crc >> 8);
  return crc;
}

#if defined(__x86_64__)
// NOLINTBEGIN(portability-simd-intrinsics)

// The factors that move the two halves of a 16-byte block forward by `DistanceBytes`. A carry-less product of reflected
// operands has an extra factor x, hence the -1.
template <typename Ring, uint64_t DistanceBytes>
__m128i get_fold_factors() {
  constexpr uint64_t kScale = Crc64Polynomials::kOne / Ring::kOne;
  constexpr uint64_t kLow = kScale * Ring::compute_power(Ring::kOne >> 1, (DistanceBytes * 8) + 64 - 1);
  constexpr uint64_t kHigh = kScale * Ring::compute_power(Ring::kOne >> 1, (DistanceBytes * 8) - 1);
  return _mm_set_epi64x(static_cast<int64_t>(kHigh), static_cast<int64_t>(kLow));
}

__attribute__((target("pclmul"))) __m128i fold_block(__m128i block, __m128i factors) {
  return _mm_clmulepi64_si128(block, factors, 0x00) ^ _mm_clmulepi64_si128(block, factors, 0x11);
}

__attribute__((target("pclmul"))) uint64_t update_crc64_by_pclmul(uint64_t crc, std::string_view bytes) {
  __m128i lanes[4];
  if (bytes.size() < sizeof(lanes)) return update_crc64_by_table(crc, bytes);
  const auto take_block = [&] {
    const __m128i block = _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(bytes.data()));
    bytes.remove_prefix(sizeof(block));
    return block;
  };
  for (__m128i& lane : lanes) lane = take_block();
  lanes[0] ^= _mm_cvtsi64_si128(static_cast<int64_t>(crc));
  while (bytes.size() >= sizeof(lanes)) {
    for (__m128i& lane : lanes)
      lane = fold_block(lane, get_fold_factors<Crc64Polynomials, sizeof(lanes)>()) ^ take_block();
  }
  __m128i remainder = _mm_setzero_si128();
  for (const __m128i& lane : lanes)
    remainder = fold_block(remainder, get_fold_factors<Crc64Polynomials, sizeof(remainder)>()) ^ lane;
  crc = update_crc64_by_table(0, {reinterpret_cast<const char*>(&remainder), sizeof(remainder)});
  return update_crc64_by_table(crc, bytes);
}

// Its CRC, from a zero register, equals that of the bytes that were folded into it.
using FoldedBytes = std::array<char, 256>;

bool can_fold_by_avx512(std::string_view bytes) {
  return bytes.size() >= 2 * sizeof(FoldedBytes) && __builtin_cpu_supports("avx512f") &&
         __builtin_cpu_supports("vpclmulqdq");
}

// Folds the register `crc` and the longest prefix of `bytes` that is a multiple of the result's size, which it removes.
__attribute__((target("avx512f,vpclmulqdq"))) FoldedBytes fold_by_avx512(uint64_t crc, __m128i block_factors,
                                                                         std::string_view& bytes) {
  __m512i lanes[sizeof(FoldedBytes) / sizeof(__m512i)];
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(lanes), sizeof(lanes)));
  lanes[0] ^= _mm512_maskz_set1_epi64(1, static_cast<int64_t>(crc));
  const __m512i factors = _mm512_broadcast_i32x4(block_factors);
  std::string_view remainder = bytes;
  while (remainder.size() >= sizeof(lanes)) {
#pragma unroll
    for (__m512i& lane : lanes) {
      lane = _mm512_clmulepi64_epi128(lane, factors, 0x00) ^ _mm512_clmulepi64_epi128(lane, factors, 0x11) ^
             _mm512_loadu_si512(remainder.data());
      remainder.remove_prefix(sizeof(lane));
    }
  }
  bytes = remainder;
  return std::bit_cast<FoldedBytes>(lanes);
}

constexpr size_t kCacheLineSize = 64;
constexpr size_t kStreamedBlockSize = 2 * kCacheLineSize;
constexpr size_t kPrefetchDistance = 4096;

// Requires: `destination` is aligned to a cache line, and the size is a multiple of kStreamedBlockSize and at least
// kPrefetchDistance.
__attribute__((target("avx2,vpclmulqdq"))) uint32_t stream_with_crc32c(std::string_view bytes, char* destination,
                                                                       uint32_t previous) {
  const char* const source = bytes.data();
  for (size_t offset = 0; offset < kPrefetchDistance; offset += kCacheLineSize) __builtin_prefetch(source + offset);
  const __m256i factors = _mm256_broadcastsi128_si256(get_fold_factors<Crc32cPolynomials, kStreamedBlockSize>());
  __m256i lanes[kStreamedBlockSize / sizeof(__m256i)]{};
  // What the preceding bytes add to the next block.
  __m256i carries[std::size(lanes)]{_mm256_set_epi64x(0, 0, 0, ~previous)};
  for (size_t offset = 0; offset < bytes.size();) {
    const char* const prefetched = source + std::min(offset + kPrefetchDistance, bytes.size() - kStreamedBlockSize);
    __builtin_prefetch(prefetched);
    __builtin_prefetch(prefetched + kCacheLineSize);
#pragma unroll
    for (size_t index = 0; index < std::size(lanes); ++index, offset += sizeof(__m256i)) {
      const __m256i vector = _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(source + offset));
      _mm256_stream_si256(reinterpret_cast<__m256i*>(destination + offset), vector);
      lanes[index] = carries[index] ^ vector;
      carries[index] =
          _mm256_clmulepi64_epi128(lanes[index], factors, 0x00) ^ _mm256_clmulepi64_epi128(lanes[index], factors, 0x11);
    }
  }
  _mm_sfence();
  const __m256i folded[]{lanes[0], lanes[1], lanes[2], lanes[3]};
  return compute_crc32c(std::string_view(reinterpret_cast<const char*>(folded), sizeof(folded)), /*previous=*/~0U);
}

// NOLINTEND(portability-simd-intrinsics)
#endif

uint64_t update_crc64(uint64_t crc, std::string_view bytes) {
#if defined(__x86_64__)
  if (can_fold_by_avx512(bytes)) {
    const FoldedBytes folded = fold_by_avx512(crc, get_fold_factors<Crc64Polynomials, sizeof(FoldedBytes)>(), bytes);
    crc = update_crc64_by_pclmul(0, {folded.data(), folded.size()});
  }
  if (__builtin_cpu_supports("pclmul")) return update_crc64_by_pclmul(crc, bytes);
#endif
  return update_crc64_by_table(crc, bytes);
}

}  // namespace

uint32_t compute_crc32c(std::string_view bytes, uint32_t previous) {
  uint32_t crc = ~previous;
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, size_t{1} << 30);  // ISA-L takes the length as an int.
    crc = crc32_iscsi(reinterpret_cast<uint8_t*>(const_cast<char*>(part.data())), static_cast<int>(part.size()), crc);
    bytes.remove_prefix(part.size());
  }
  return ~crc;
}

uint32_t compute_crc32c(const BufferChain& bytes, uint32_t previous) {
  for (const Buffer& buffer : bytes) previous = compute_crc32c(buffer.view(), previous);
  return previous;
}

uint32_t copy_with_crc32c(std::string_view bytes, char* destination, uint32_t previous) {
#if defined(__x86_64__)
  if (bytes.size() >= kPrefetchDistance + kCacheLineSize && __builtin_cpu_supports("avx2") &&
      __builtin_cpu_supports("vpclmulqdq")) {
    const size_t start = -reinterpret_cast<uintptr_t>(destination) % kCacheLineSize;
    const size_t end = bytes.size() - ((bytes.size() - start) % kStreamedBlockSize);
    previous = compute_crc32c(bytes.substr(0, bytes.copy(destination, start)), previous);
    previous = stream_with_crc32c(bytes.substr(start, end - start), destination + start, previous);
    bytes.remove_prefix(end);
    destination += end;
  }
#endif
  bytes.copy(destination, bytes.size());
  return compute_crc32c(bytes, previous);
}

uint64_t compute_crc(CrcAlgorithm algorithm, std::string_view bytes, uint64_t previous) {
  switch (algorithm) {
    case CrcAlgorithm::kCrc32:
      return crc32_gzip_refl(static_cast<uint32_t>(previous), reinterpret_cast<const uint8_t*>(bytes.data()),
                             bytes.size());
    case CrcAlgorithm::kCrc32c:
      return compute_crc32c(bytes, static_cast<uint32_t>(previous));
    case CrcAlgorithm::kCrc64Nvme:
      return ~update_crc64(~previous, bytes);
  }
  std::unreachable();
}

uint64_t combine_crcs(CrcAlgorithm algorithm, uint64_t first_crc, uint64_t second_crc, uint64_t second_length) {
  switch (algorithm) {
    case CrcAlgorithm::kCrc32:
      return Crc32Polynomials::shift_crc(static_cast<uint32_t>(first_crc), second_length) ^ second_crc;
    case CrcAlgorithm::kCrc32c:
      return Crc32cPolynomials::shift_crc(static_cast<uint32_t>(first_crc), second_length) ^ second_crc;
    case CrcAlgorithm::kCrc64Nvme:
      return Crc64Polynomials::shift_crc(first_crc, second_length) ^ second_crc;
  }
  std::unreachable();
}

}  // namespace zonestore
