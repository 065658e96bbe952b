#include "runtime/socket_address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

namespace zonestore {

Result<HostPort> parse_host_port(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  std::string_view host = address.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const std::string_view port_text = address.substr(colon_index + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), port);
  if (colon_index == std::string_view::npos || host.empty() || (host.contains(':') && !has_brackets) ||
      error != std::errc() || end != port_text.end()) {
    return make_error(ErrorCode::kInvalidArgument, "address='{}' is not HOST:PORT with a port up to 65535", address);
  }
  return HostPort{.host = std::string(host), .port = port};
}

std::string format_host_port(const HostPort& address) {
  if (address.host.contains(':')) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

std::string SocketAddress::to_string() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(get_pointer(), size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in prefix{};
  std::memcpy(&prefix, &storage, sizeof(prefix));
  return format_host_port({.host = host.data(), .port = ntohs(prefix.sin_port)});
}

SocketAddress get_local_address(int socket) {
  SocketAddress address;
  getsockname(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return address;
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

Result<std::vector<SocketAddress>> resolve_address(const HostPort& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int status = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries);
  if (status != 0) {
    return make_error(ErrorCode::kUnreachable, "cannot resolve host='{}': {}", address.host, gai_strerror(status));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  std::ranges::partition(addresses, [](const auto& entry) { return entry.storage.ss_family == AF_INET; });
  return addresses;
}

}  // namespace zonestore
