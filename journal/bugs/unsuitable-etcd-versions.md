# The manual admitted etcd versions that lose writes

**Found** by an independent reviewer (a model) of version 0.3.0, in etcd's changelogs and source. None of these versions was run.

**Cause.** The manual required "3.4.17 or later".

| Versions | Defect |
| --- | --- |
| Before 3.4.20; 3.5.0 to 3.5.6 | Above the quota they refuse every transaction, and so ZoneStore's logged reads |
| Before 3.4.21; 3.5.0 to 3.5.4 | A single member can lose an acknowledged write in a crash |
| 3.5.0 to 3.5.5 | Members can diverge after a crash |
| Before 3.4.38 and 3.5.23 | A defragmentation while the member receives a snapshot can corrupt it |

**Fix.** The manual requires 3.4.21 or 3.5.7, and the status reports an earlier version as `etcd_outdated`. The last row includes Debian's version, so the remedy of
`etcd_full` instead says to defragment only while all members run.

**Test.** `EtcdMemberTest.NamesOutdatedVersions`.
