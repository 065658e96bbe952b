# Responses were not XML 1.0

**Found by** a public bug report.

**Symptom.** DeleteObjects of a key with U+0010 deleted it, and returned `&#x10;`. boto3 could not parse that, and reported status 500. Listings without
`encoding-type=url` and the multipart responses had the same fault, also with U+FFFF, or with a `prefix` that is not UTF-8.

**Cause.** `XmlWriter` wrote a reference for each control character, and did not validate text. XML 1.0 has no representation of these characters.

**Fix.** `XmlWriter` writes U+FFFD instead, so no handler can produce an invalid document. That alone would list a key that does not exist, so where the text matters:

- A listing gets 400, with the advice to use `encoding-type=url`, which boto3 and the AWS CLI send.
- DeleteObjects gets 400 before it deletes anything, unless it is quiet.
- Responses about an upload omit `Key`.
- Tags and bucket settings with such characters are refused.

Refusing such keys altogether was rejected: S3 allows them, and they may be stored already.

**Cost.** A client with a lenient parser needs `encoding-type=url` to list such a key.

**Tests.** `test_key_that_xml_cannot_represent` and `test_listing_parameter_that_xml_cannot_represent`. `XmlTest.PreservesText` expected U+0001 to be
written, which is the bug; it now uses U+007F, U+FF21 and U+FFFD.
