// The input is used as a form's content type, as its body and as its policy.
#include "fuzz/fuzz_target.h"
#include "s3/form/form_policy.h"
#include "s3/text.h"

namespace zonestore {

void fuzz_input(std::string_view input) {
  std::ignore = parse_form(input, input);

  // The fields must not depend on how much of the file has been received.
  constexpr std::string_view kContentType = "multipart/form-data; boundary=b";
  if (const Result<Form> form = parse_form(kContentType, input)) {
    ZS_CHECK(input.ends_with(form->unparsed_text));
    const Result<Form> prefix = parse_form(kContentType, input.substr(0, input.size() - form->unparsed_text.size()));
    ZS_CHECK(prefix && prefix->fields == form->fields && prefix->unparsed_text.empty());
  }

  const Form form{.fields = {{"policy", encode_base64(input)}, {"key", "a/b"}, {"content-type", "a/b, a/c"}}};
  const Result<FileSizeLimits> limits = check_form_policy(form, /*unix_time_s=*/0);
  ZS_CHECK(!limits || limits->max_size <= kMaxBodySize);
}

}  // namespace zonestore
