#pragma once

#include "cli/cluster_connection.h"
#include "http/server.h"

namespace zonestore {

// Serves the read-only status page on `settings.status_listen`, with TLS if the connection has a certificate. Every
// request needs HTTP Basic authentication with `settings.status_password` and any user name.
Result<std::unique_ptr<HttpServer>> serve_status_page(EventLoop& loop, const ClusterConnection& connection,
                                                      const Settings& settings);

}  // namespace zonestore
