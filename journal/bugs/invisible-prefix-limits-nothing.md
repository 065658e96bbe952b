# A quota whose prefix had an invisible character limited nothing

**Found by** an independent tester (a model) who ran a shell loop over a spreadsheet's list of customers.

**Symptom.** `quota set` accepted `customer-1/` after a byte order mark, and `customer-2/` before a carriage return. Both customers stayed unlimited, and `quota list` did not show the mark.

**Cause.** Such a prefix is a valid start of a key, and nothing else was checked.

**Fix.** `quota set` and `credential issue` refuse a prefix with a carriage return or a zero-width character, or with white space at either end. The commands that quote a key or prefix print the former as escapes.
`quota remove` and `usage` accept any prefix, so an earlier quota can be removed.

Another tester found that the first list of six characters lacked the soft hyphen and the directional embeddings. It now follows Unicode's default ignorable characters, except those that scripts and emoji need.

A prefix that starts with `/`, `s3://` or the bucket's name gets only a warning, because some programs do write such keys.

**Rejected.** Refusing every control character, which no file adds, and which `test_prefix_stays_text` uses. Removing the characters, since keys can contain them and the command would guess. Printing the prefix's usage, since a new customer's is 0 too.

**Tests.** `test_bad_input_changes_nothing` in `test_quotas.py`, and `test_mistyped_credential_arguments_are_refused`.
