# Options read a number with a leading zero as octal

**Found by** an independent tester (a model) of the manual.

**Symptom.** `credential issue --expires-in 030d` gave credentials for 24 days. `--expires-in 30` gave 30 seconds, although other commands demand a unit.

**Cause.** CLI11 converts integers with base 0. So the same applied to `certificate create --days`, `rebuild --targets`, and the counts of `cluster up` and `bench`.
The settings, the sizes of quotas and the numbers of S3 requests have decimal parsers.

**Fix.** `--expires-in` uses the parser of the other durations. One pass over all commands removes the leading zeros of each numeric option, so it also covers later ones.

**Tests.** `test_numbers_with_leading_zeros_are_decimal` and `test_mistyped_credential_arguments_are_refused`.
