#pragma once

#include <string>

#include "rpc/frame.h"

namespace zonestore {

// Mutual challenge-response authentication with HMAC-SHA256. Each succeeds once the peer has proved that it knows
// `secret`. The client proves first, so connecting to a server yields nothing to test guesses against.
// `decoder` keeps any bytes that follow the handshake.
Task<Result<void>> authenticate_as_client(Stream& stream, FrameDecoder& decoder, std::string secret,
                                          TimePoint deadline);
Task<Result<void>> authenticate_as_server(Stream& stream, FrameDecoder& decoder, std::string secret,
                                          TimePoint deadline);

}  // namespace zonestore
