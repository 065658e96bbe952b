#pragma once

#include <sys/socket.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace zonestore {

struct HostPort {
  std::string host;  // An IPv6 address has no brackets.
  uint16_t port = 0;
};

// Both use the form HOST:PORT, with an IPv6 address in brackets.
Result<HostPort> parse_host_port(std::string_view address);
std::string format_host_port(const HostPort& address);

struct SocketAddress {
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  std::string to_string() const;

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

SocketAddress get_local_address(int socket);
bool is_ip_address(const std::string& host);

// Returns one or more addresses, IPv4 first. It blocks unless the host is an IP address.
Result<std::vector<SocketAddress>> resolve_address(const HostPort& address);

}  // namespace zonestore
