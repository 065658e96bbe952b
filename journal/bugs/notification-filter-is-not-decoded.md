# A notification filter in S3's encoding selected nothing

**Found by** an independent tester (a model).

**Symptom.** The prefixes `date%3D1/` and `fleet+a/`, and the suffix `*.ts`, were accepted, and gave no events.

**Cause.** The value was compared with the key undecoded.

**Fix.** It is decoded when it is stored. A `*` or a `%` that starts no escape is refused.

**Cost.** A program that relied on a literal `+` or `%` must now encode it.

**Test.** `test_filter_values_are_url_encoded`.
