# An operator's trial of 0.4.0, and the shorter manual

An independent tester (a model) followed the README and docs/ without reading the code, at commit 9e1ae6be. Real processes ran on loopback addresses, on four shared cores.
The package was unpacked with `dpkg -x`, so **its maintainer scripts, the systemd units, the mount options and the load balancers were not part of the trial.**
The deployment had TLS everywhere, three etcd members, three controllers, two gateways, and six targets in six racks with two file drives of 512 MiB each.
Four boto3 threads made about 75 appends of 64 KiB per second, read and deleted trips, and compared every read with the MD5 of what they had sent.

## What was done

| Step | Result |
| --- | --- |
| `scripts/package`, with an optimized binary that was already built | A .deb of 6.9 MB and a tarball. The binaries of both run outside the source tree |
| The main job from the package: `cluster up --drive-size 256MiB`, and `bench fleet --rate 300` | Passed at 85.6% full |
| Deployment, with the page's own configuration blocks | The health was `ok` about 1 s after `init` |
| Coding 2+2, and off | 2.1 to 2.3 bytes per user byte after 20 s. All data was replicated again within 15 s of `off` |
| Replacing a drained drive, and a failed one, both with coding on | The health was `ok` within 3 s of the target's start. Over all these steps, 19,338 requests had no error, waited at most 0.1 s, and read no wrong byte |
| A loaded 0.3.0 cluster, upgraded by the changelog, finalized and then coded | 6,072 requests, a longest wait of 0.4 s and no wrong byte. The only errors were 11 refused connections to the gateway that was restarting. An early `finalize` named the remaining node |
| A quota, a webhook with the example consumer, STS credentials and their revocation, and a followed trip | Each behaved as documented |
| 29 mistyped or re-encoded configuration files | 21 were read correctly, and 5 were refused with the line or the value. Of 3 deliberate changes, the empty file is a find below |
| Prometheus with the packaged rules | It scraped all 11 nodes, and no alert was active at the end |
| The dashboard | **Not opened:** neither Debian 12 nor the available part of conda-forge has Grafana. Prometheus accepted all 27 queries. Two had no data, because the cluster had no problem and had refused no write |

## What misled

| Find | Change |
| --- | --- |
| `check-config` accepted an empty file, and the unedited packaged one, without a word. No node starts with either | It warns about each role's missing keys. It does not fail, because flags and variables may supply them |
| The runbook found a drive's disk by its position in the status. The code then showed that a missing ZNS device shifts those positions, so an operator could pull the wrong disk | A target logs each path with its id, and the runbook uses that. The path in the status would be more direct, but would enlarge every heartbeat |
| No page showed how to close a trip with boto3, which has no parameter for the header | An example. A test runs all examples of that page |
| The example of a followed trip lacked `signature_version="s3v4"`, which only a later table mentioned. It worked in the trial, whose region was not one of AWS's | The example sets it |
| The table of codes offered 3+2 for "6 or 7" racks. It is refused with 6 | A row for each |
| The coded share never reaches 100% under load, and after `off` the status has no line for it | The page says so |
| "Start the receiver" had no command, and the example consumer does not serve the `https` URL of the step before | The command, and a note |
| Before `init`, the status shows `drive_waiting` for each drive, with the id 0, which looks like a fault | The deployment page announces it |
| The dashboard's panel "Stored objects" shows bytes | Renamed |

Left as they are: the installed manual's links to the journal, the source and `packaging/` lead nowhere, because the package lacks those directories. `credential revoke` prints nothing when it succeeds.

## The manual

Its procedures were interrupted by exceptions that few readers meet. Nearly all of those were true, and a message or a test depends on many, so they were moved rather than deleted:
problem codes, alerts and rare situations to a new troubleshooting page; the rules of revocations, STS policies, the access log and ZNS drives to the references;
the source layout to the page on testing; and the smaller changes of old releases to [the journal](changes-in-0.2.0-and-0.3.0.md).

Two details left the manual. Over a 60 ms round trip, a backlog of 16 MiB takes 2 s in appends of a few MiB instead of 36 s. A TLS session resumes only on the gateway that began it.

| Words, by `wc -w`, which also counts table markup | Before | After |
| --- | --- | --- |
| Promises, clients, deployment, load balancer, runbook, monitoring, security, architecture and performance | 13,386 | 10,667 |
| Changelog | 2,646 | 1,982 |
| All pages, with the references | 32,416 | 31,511 |
