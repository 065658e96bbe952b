#include "http/trusted_proxies.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>

#include "runtime/socket_address.h"

namespace zonestore {
namespace {

std::optional<__uint128_t> parse_ip_address(const std::string& host) {
  std::array<uint8_t, sizeof(__uint128_t)> bytes{};
  if (inet_pton(AF_INET6, (host.contains(':') ? host : "::ffff:" + host).c_str(), bytes.data()) != 1)
    return std::nullopt;
  __uint128_t address = 0;
  for (const uint8_t byte : bytes) address = (address << 8) | byte;
  return address;
}

}  // namespace

Result<TrustedProxies> TrustedProxies::parse_networks(const std::vector<std::string>& networks) {
  TrustedProxies proxies;
  for (const std::string& network : networks) {
    const size_t slash_index = network.find('/');
    const std::optional<__uint128_t> address = parse_ip_address(network.substr(0, slash_index));
    const uint32_t bit_count = network.contains(':') ? 128 : 32;
    uint32_t prefix_length = bit_count;
    if (!address || (network.contains('/') && !absl::SimpleAtoi(network.substr(slash_index + 1), &prefix_length)) ||
        prefix_length == 0 || prefix_length > bit_count) {
      return make_error(ErrorCode::kInvalidArgument, "expected a list of IP addresses or networks such as 10.0.0.0/24");
    }
    proxies.networks_.push_back({.address = *address, .mask = ~__uint128_t{0} << (bit_count - prefix_length)});
  }
  return proxies;
}

bool TrustedProxies::contains_host(const std::string& host) const {
  const std::optional<__uint128_t> address = parse_ip_address(host);
  return address && std::ranges::any_of(networks_, [value = *address](const Network& network) {
           return ((network.address ^ value) & network.mask) == 0;
         });
}

std::string_view TrustedProxies::find_forwarded_address(const HttpHead& request, std::string_view peer_address) const {
  if (networks_.empty() || !contains_host(parse_host_port(peer_address).value_or(HostPort()).host)) return {};
  std::string_view forwarded_address;
  for (const auto& [name, value] : request.headers) {
    if (name != "x-forwarded-for") continue;
    for (absl::string_view entry : absl::StrSplit(absl::string_view(value.data(), value.size()), ',')) {
      entry = absl::StripAsciiWhitespace(entry);
      if (forwarded_address.empty() || !contains_host(std::string(entry)))
        forwarded_address = {entry.data(), entry.size()};
    }
  }
  return forwarded_address;
}

}  // namespace zonestore
