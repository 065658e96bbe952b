#pragma once

#include "s3/s3_request.h"

// Every answer that depends on the User-Agent header asks one of these functions. Each names a behavior of a client
// that would turn the standard answer into a silent loss or a wrong result.
namespace zonestore {

// `aws s3 mv` reads an object, and then deletes it without a condition.
bool is_part_of_move(const S3Request& request);

// The append mode of s3fs downloads an object, and uploads it with the new bytes and without a condition. Every client
// that is built on aiobotocore has the same User-Agent.
bool may_append_by_overwrite(const S3Request& request);

// The `aws s3` commands take a write's 412 for the result of --no-overwrite, and report success.
bool ignores_failed_precondition(const S3Request& request);

// The `aws s3` commands report success if every attempt of a transfer ends with a closed connection.
bool ignores_closed_connection(const S3Request& request);

// ffmpeg closes its connection after the last byte of an upload, and reports success.
bool ignores_upload_response(const S3Request& request);

// The last range of `aws s3 cp` is open-ended, but the checksum that it verifies is that of its If-Match. Other clients
// may follow a trip with such a range.
bool expects_size_of_etag(const S3Request& request);

// Whether the If-Match of a GET from `start_offset` may name an earlier size of the object.
bool accepts_earlier_etag(const S3Request& request, uint64_t start_offset);

// Whether the client or a proxy uses HTTP/1.0, in which an aborted body of unknown length looks complete.
bool is_http_1_0_client(const S3Request& request);

}  // namespace zonestore
