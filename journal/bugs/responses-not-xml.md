# Responses were not XML 1.0

**Found by** a public bug report.

**Symptom.** DeleteObjects of a key with U+0010 deleted it, and returned `&#x10;`. boto3 could not parse that, and reported status 500. Listings without
`encoding-type=url` and the multipart responses had the same fault, also with U+FFFF, or with a `prefix` that is not UTF-8.

**Cause.** `XmlWriter` wrote a reference for each control character, and did not validate text. XML 1.0 has no representation of these characters.

**Fix.** `XmlWriter` writes U+FFFD instead, so no handler can produce an invalid document. That alone would list a key that does not exist, so where the text matters:

- DeleteObjects gets 400 before it deletes anything, unless it is quiet.
- Responses about an upload omit `Key`.
- Tags and bucket settings with such characters are refused.

Refusing such keys altogether was rejected: S3 allows them, and they may be stored already.

**Undone for listings.** A listing without `encoding-type=url` first got 400 too. An independent tester (a model) of the fix showed that one such key then
stopped rclone, which asks for that encoding only after a syntax error, and pyarrow, which accepts the reference and cannot ask. No client
had gained, so a listing writes the exact key, as S3 does. `test_unencoded_listing_of_a_control_character_is_xml_1_0` is the expected failure.
Declaring XML 1.1, or encoding without being asked, were not tried: a client that does not decode would see other keys.

**Tests.** `test_key_that_xml_cannot_represent` and `test_rclone_and_pyarrow_list_a_key_with_a_control_character`. `XmlTest.PreservesText` expected U+0001 to be
written, which is the bug; it now uses U+007F, U+FF21 and U+FFFD.
