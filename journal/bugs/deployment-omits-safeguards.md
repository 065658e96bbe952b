# The documented deployment omitted five safeguards

**Found by** a review (by a model) of the code against the documents of systemd, Linux, NVMe and etcd.

| Fault | Fix | Test |
| --- | --- | --- |
| Debian's etcd unit starts after `network.target`, and has `Restart=on-abnormal`. A member that starts before its address exists exits with 1 and stays down, so a majority could after a power loss | The manual adds a drop-in | None: `systemd-analyze verify` accepted it once, and systemd was not run |
| The renewal omitted etcd's copies of the certificate, and cleared the only alert. At their expiration, every new connection to etcd would fail | The step names them. Controllers export the expiration of each member's chain, from a new connection every minute, and an alert covers it | `test_controller_exports_the_expiration_of_the_certificate_that_etcd_presents` |
| `ZoneStoreNoController` used `absent()`, which any other cluster's controller silences | It compares the jobs, and keeps `absent()` for the case that nothing is scraped | `alerts_test.yml` |
| nginx accepted any certificate from a gateway | `proxy_ssl_verify on`. nginx compares one DNS name for the whole upstream, so the certificate now lists `gateways` | `test_deployment_page_gives_an_encrypted_cluster` runs both proxies with the right authority and with another |
| On XFS, `cp` shares a drive file's extents with its copy, so the live drive can run out of space although it was allocated | The runbook names `--reflink=never` | None |

Unsharing the extents at a target's start was rejected: it could copy a whole drive before the target serves, and does not cover a copy of a running drive.
