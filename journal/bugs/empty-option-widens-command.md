# An empty option value widened a command

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `zonestore drain NODE --drive ""`, as from an unset shell variable, drained the whole target. `credential issue --prefix=` took the next argument as the prefix.

**Cause.** The commands represented an absent option by an empty string. By reading, the same applied to `--drive` of `undrain`, `remove`, `declare-lost` and `admit`,
to `--parent-key`, which fell back to the configured key, to `bench --dir`, which fell back to the `AWS_*` variables, and to `--prefix` and `--backup-profile` of `bucket_backup.py`.
CLI11 2.1 reads `--NAME=` as `--NAME`, so an option consumes the next argument, and `rebuild --declare-lost=` sets the flag.

**Fix.** One validator refuses empty values in all commands, and `--NAME=` is refused before parsing. `bucket_backup.py` refuses empty values too.
Reading `--prefix=` as the empty prefix was rejected: an unset variable would then grant the whole bucket, where it had mostly caused an error.

**Cost.** A script that passes an empty value for an absent option now fails. Two exceptions remain. `--prefix ""` is the documented way to cover a whole bucket, and now
prints a warning. An empty flag of a node still overrides the key of its file.

**Tests.** `test_empty_value_does_not_widen_a_command`, `test_option_without_attached_value_is_refused` and `test_empty_option_is_refused`.
