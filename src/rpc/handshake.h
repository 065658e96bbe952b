#pragma once

#include "rpc/frame.h"
#include "rpc/tcp_transport.h"

namespace zonestore {

// Mutual challenge-response authentication with HMAC-SHA256. Each succeeds once the peer has proved that it knows
// one of the secrets in `options`, and has its `rehearsal`. The client proves first, so connecting to a server yields
// nothing to test guesses against. `decoder` keeps any bytes that follow the handshake. Both also compare their
// EtcdIdentity, which each frame carries as its call id, and their VersionInterval, which it carries as its method id.
// Release 0.3.0 sends 0 there.
Task<Result<void>> authenticate_as_client(Stream& stream, FrameDecoder& decoder, const TcpTransportOptions& options,
                                          TimePoint deadline);
Task<Result<void>> authenticate_as_server(Stream& stream, FrameDecoder& decoder, const TcpTransportOptions& options,
                                          TimePoint deadline);

}  // namespace zonestore
