#pragma once

#include "gateway/object_service.h"
#include "simulation/workload/client.h"

// Translates between the model's requests and ObjectService. The tasks run in a gateway process, where they take the
// role of the S3 layer. They return kInternal for a response that contradicts its request.
namespace zonestore::simulation {

std::string encode_attributes(const Request& request);
pb::LifecycleRule make_expiry_rule();
// Listings omit the attributes.
Observation observe_object(const pb::ObjectInfo& object, bool has_attributes);

Task<Result<Response>> serve_request(GatewayThread thread, ObjectName name, Request request, CallOptions options);
Task<Result<Response>> serve_get(GatewayThread thread, ObjectName name, ByteRange range, CallOptions options);
Task<Result<WriteResponse>> serve_upload_part(GatewayThread thread, ObjectName name, uint64_t multipart_id,
                                              uint32_t part_number, Buffer part);
Task<Result<Response>> serve_complete_multipart(GatewayThread thread, ObjectName name, uint64_t multipart_id,
                                                Request request);
Task<Result<Response>> serve_bucket_request(GatewayThread thread, ObjectName name, RequestKind kind);

}  // namespace zonestore::simulation
