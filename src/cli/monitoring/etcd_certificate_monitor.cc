#include "cli/monitoring/etcd_certificate_monitor.h"

#include "base/metrics.h"
#include "http/client.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

constexpr Duration kCheckInterval = 60s;
constexpr Duration kRetryInterval = 5s;
constexpr Duration kConnectTimeout = 2s;

// It needs a new connection, because an established one keeps the certificate of its handshake.
Task<Result<int64_t>> read_expiration_unix_s(EventLoop& loop, std::string address, TlsContext& tls) {
  ZS_CO_ASSIGN(const HostPort endpoint, parse_host_port(address));
  ZS_CO_ASSIGN(auto stream, co_await connect_stream(loop, address, kConnectTimeout));
  co_return co_await tls.read_peer_expiration_unix_s(std::move(stream), endpoint.host,
                                                     loop.get_time() + kConnectTimeout);
}

// After a failure the previous value stays, so the alert continues once the certificate has expired.
Task<> watch_member(EventLoop& loop, std::string address, std::shared_ptr<TlsContext> tls) {
  while (true) {
    const Result<int64_t> expiration_unix_s = co_await read_expiration_unix_s(loop, address, *tls);
    if (expiration_unix_s) {
      get_gauge("zonestore_etcd_certificate_expiration_timestamp_seconds",
                "When the certificate of an etcd member, or one of its issuers, expires.", {{"member", address}})
          .Set(static_cast<double>(*expiration_unix_s));
    }
    co_await loop.sleep_for(expiration_unix_s ? kCheckInterval : kRetryInterval);
  }
}

}  // namespace

EtcdCertificateMonitor::EtcdCertificateMonitor(EventLoop& loop, const std::vector<std::string>& etcd_endpoints,
                                               const std::shared_ptr<TlsContext>& tls) {
  for (const std::string& url : etcd_endpoints) {
    const Result<HttpEndpoint> endpoint = parse_http_endpoint(url);
    if (endpoint && endpoint->is_https) scope_.spawn(watch_member(loop, endpoint->address, tls));
  }
}

}  // namespace zonestore
