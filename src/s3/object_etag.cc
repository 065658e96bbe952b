#include "s3/object_etag.h"

#include <boost/endian/conversion.hpp>

#include "policy/etag.h"
#include "s3/auth/sha256.h"

namespace zonestore {
namespace {

// The hash is cryptographic, so that a writer cannot choose a key whose ETag is that of another object.
uint64_t hash_object_name(std::string_view bucket, std::string_view key) {
  const Sha256Digest digest = Sha256().add_bytes(bucket).add_bytes("/").add_bytes(key).finish_digest();
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(digest.bytes.data()));
}

}  // namespace

std::string format_version_etag(std::string_view bucket, std::string_view key, const ObjectFields& object) {
  return format_appended_etag({object.version ^ hash_object_name(bucket, key), object.size});
}

std::string format_client_etag(std::string_view bucket, std::string_view key, const ObjectFields& object) {
  return object.is_appended ? format_version_etag(bucket, key, object) : format_etag(object);
}

boost::container::static_vector<std::string, 2> list_owner_etags(std::string_view bucket, std::string_view key,
                                                                 std::string_view client_etag) {
  boost::container::static_vector<std::string, 2> etags = {std::string(client_etag)};
  if (const auto fields = parse_appended_etag(client_etag))
    etags.push_back(format_appended_etag({fields->version ^ hash_object_name(bucket, key), fields->size}));
  return etags;
}

}  // namespace zonestore
