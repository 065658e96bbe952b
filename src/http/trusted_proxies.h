#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "http/message.h"

namespace zonestore {

// The proxies whose X-Forwarded-For header is believed.
class TrustedProxies {
 public:
  // Each of `networks` is an IP address, with an optional /PREFIX_LENGTH.
  static Result<TrustedProxies> parse_networks(const std::vector<std::string>& networks);

  // Returns the address from which the outermost trusted proxy received `request`, or an empty string if the peer at
  // `peer_address` (HOST:PORT) is not trusted or names none. Earlier entries of the header are the client's own claims.
  std::string_view find_forwarded_address(const HttpHead& request, std::string_view peer_address) const;

 private:
  // IPv4 addresses are mapped into IPv6.
  struct Network {
    __uint128_t address = 0;
    __uint128_t mask = 0;
  };

  bool contains_host(const std::string& host) const;

  std::vector<Network> networks_;
};

}  // namespace zonestore
