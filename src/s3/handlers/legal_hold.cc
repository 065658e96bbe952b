#include "protocol/object_attributes.h"

#include "base/log.h"
#include "s3/body/request_body.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"

namespace zonestore::s3_handlers {

Task<Result<void>> put_object_legal_hold(S3Request& request) {
  ZS_CO_ASSIGN(const std::string text, co_await read_document(request));
  pugi::xml_document document;
  ZS_CO_ASSIGN(const pugi::xml_node root, parse_xml(document, text, "LegalHold"));
  ZS_CO_TRY(check_structure(root, {{"LegalHold", {"Status"}}}));
  const std::string_view status = root.child_value("Status");
  if (status != "ON" && status != "OFF") {
    co_return make_error(S3Error::kMalformedXML, "Status='{}' is not ON or OFF", status);
  }
  request.set_log_field("legal_hold", status);
  pb::WriteConditions conditions;
  add_write_conditions(request, conditions);
  ZS_CO_TRY(co_await request.objects.set_legal_hold(request.name, status == "ON", std::move(conditions)));
  log_info("legal hold set: status={} access_key_id={} bucket={} key={}", status, request.authentication.access_key_id,
           request.name.bucket, request.name.key);
  co_return co_await request.send_status(200);
}

Task<Result<void>> get_object_legal_hold(S3Request& request) {
  ZS_CO_ASSIGN(const pb::ObjectInfo object, co_await request.objects.head_object(request.name));
  XmlWriter xml("LegalHold");
  xml.add_text("Status", has_legal_hold(object.attributes()) ? "ON" : "OFF");
  co_return co_await request.send_xml(xml.finish_document());
}

}  // namespace zonestore::s3_handlers
