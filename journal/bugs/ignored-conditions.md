# Elements and headers that restrict an operation were ignored

**Found by** an independent tester (a model) of the S3 clients. A review of every handler found the other cases.

**Symptom.** A lifecycle rule with a second pair, or a `Prefix`, inside `Tag` got 200, and deleted objects that the ignored condition excluded. Likewise, DeleteObjects
ignored a misspelled `ETag`, a PUT or DELETE ignored `If-Unmodified-Since`, a PUT with `Content-Range` replaced the whole object, and CopyObject ignored a range.

**Cause.** Each handler read what it knew, and only some of them checked for anything else.

**Fix.** Every request document is compared with a table of its containers (`check_structure`), which refuses unknown and repeated elements, stray text and children of
a value. A second root element is refused too. `validate_request` answers 501 to a conditional or range header on a mutation that does not apply it, and 400 to a repeated one.
GetObjectAttributes applies conditions, and HEAD applies `If-Range`.

A malformed `If-Unmodified-Since`, or date of a copy's source, gets 400, although RFC 9110 ignores it. A malformed `If-Modified-Since` or `Range` on a read is still ignored, as are conditions
on listings and settings, which browsers add: the complete, current response is a right answer.

**Tests.** `test_misplaced_element_is_refused` and `test_restricting_header_is_applied_or_refused` in `tests/integration/test_s3_strict_input.py`.
