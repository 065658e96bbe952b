#include "base/crc.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>

#include "support/random_bytes.h"

namespace zonestore {
namespace {

TEST(CrcTest, MatchesCatalogCheckValues) {
  EXPECT_EQ(compute_crc(CrcAlgorithm::kCrc32, "123456789"), 0xCBF43926);
  EXPECT_EQ(compute_crc(CrcAlgorithm::kCrc32c, "123456789"), 0xE3069283);
  EXPECT_EQ(compute_crc(CrcAlgorithm::kCrc64Nvme, "123456789"), 0xAE8B14860A799888);
}

TEST(CrcTest, Crc64AndCrc32cMatchBoostAtEveryLengthAndAlignment) {
  const std::string bytes = make_random_bytes(2100);
  for (size_t length = 0; length < 2000; ++length) {
    const std::string_view part = std::string_view(bytes).substr(length % 67, length);
    boost::crc_optimal<64, 0xAD93D23594C93659, ~0ULL, ~0ULL, true, true> reference;
    reference.process_bytes(part.data(), part.size());
    ASSERT_EQ(compute_crc(CrcAlgorithm::kCrc64Nvme, part), reference.checksum()) << "length=" << length;
    ASSERT_EQ(compute_crc32c(part), (boost::crc<32, 0x1EDC6F41, ~0U, ~0U, true, true>(part.data(), part.size())))
        << "length=" << length;
  }
}

TEST(CrcTest, CopyMatchesSeparateCrcAtEveryLengthAndAlignment) {
  const std::string bytes = make_random_bytes(10'000);
  for (size_t length = 0; length < 9'000; ++length) {
    const std::string_view part = std::string_view(bytes).substr(length % 61, length);
    const std::string margin(length % 67, 'x');
    std::string destination(length + (2 * margin.size()), 'x');
    ASSERT_EQ(copy_with_crc32c(part, &destination[margin.size()], length), compute_crc32c(part, length))
        << "length=" << length;
    ASSERT_TRUE(destination == std::string(margin).append(part).append(margin)) << "length=" << length;
  }
}

TEST(CrcTest, ContinuedAndCombinedCrcsEqualCrcOfConcatenation) {
  const std::string bytes = make_random_bytes(70'000);
  for (const CrcAlgorithm algorithm : {CrcAlgorithm::kCrc32, CrcAlgorithm::kCrc32c, CrcAlgorithm::kCrc64Nvme}) {
    const uint64_t expected = compute_crc(algorithm, bytes);
    for (size_t split = 0; split <= bytes.size(); split += 175) {
      const uint64_t first_crc = compute_crc(algorithm, std::string_view(bytes).substr(0, split));
      const std::string_view second = std::string_view(bytes).substr(split);
      ASSERT_EQ(compute_crc(algorithm, second, first_crc), expected);
      ASSERT_EQ(combine_crcs(algorithm, first_crc, compute_crc(algorithm, second), second.size()), expected);
    }
  }
}

}  // namespace
}  // namespace zonestore
