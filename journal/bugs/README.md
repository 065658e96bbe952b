# Bugs

Each file says who found the bug, how it showed, its cause, what was tried, and which test shows it. The
[known issues](../../docs/known-issues.md) list those that are open. A remainder that no server can fix is a limit in the manual.

- [An abandoned copy committed long after its close, and undid later writes](abandoned-copy-undoes-later-writes.md)
- [A stale drive on a stopped target kept a readmitted drive from resetting its zones](absent-stale-drive-blocks-retention.md)
- [Added drives were withheld after earlier losses](added-drives-are-withheld.md)
- [Targets that were added to a degraded cluster counted as missing in a rebuild](added-targets-count-as-incomplete.md)
- [The HTTP server accepted requests that RFC 9112 forbids](ambiguous-requests-accepted.md)
- [An append with a hold could exceed the record limit](append-with-hold-exceeds-record.md)
- [The AWS CLI reported a refused change of metadata as a success](aws-cli-ignores-412.md)
- [After two targets were destroyed, writes waited over 10 s for their 507](backlog-before-507.md)
- [The documented backup deleted the earlier copy of a growing trip](backup-deletes-growing-trip.md)
- [The documented backup dropped tags, holds and the closed state](backup-drops-holds.md)
- [With an older boto3, the backup dropped all tags](backup-drops-tags-with-older-boto3.md)
- [The backup failed for an object with 95 metadata entries](backup-fails-on-many-metadata-entries.md)
- [The backup ignored its profile's region](backup-ignores-profile-region.md)
- [The backup verified the other store with ZoneStore's authority](backup-uses-wrong-authority.md)
- [One bad drive file stopped its whole target](bad-drive-file-stops-target.md)
- [After a power loss, one unreadable sector kept a range down](bad-sector-blocks-recovery.md)
- [After a target returned at 85% full, GC and repair stopped](borrowed-zones-stop-repair.md)
- [A new bucket lacked its location](bucket-lacks-its-location.md)
- [A recursive `aws s3 mv` evicted the closing append that it had kept](bulk-move-evicts-closing-append.md)
- [Behind a busy proxy, a delayed PUT or DELETE undid a later write](busy-proxy-skips-close-wait.md)
- [SIGHUP and check-config accepted a certificate without the node's own address](certificate-without-own-address.md)
- [The simulator began new faults before a damaged replica was repaired](checker-counts-a-hedged-duplicate.md)
- [The cleanup of deleted buckets delayed one thread's bucket cache](cleanup-delays-bucket-cache.md)
- [Clocks that jumped together expired objects, and closed live trips](clock-jump-expires-objects.md)
- [DeleteObjects of recent keys was limited to 26 requests per second and thread](close-wait-limits-delete-objects.md)
- [The wait for a client's close starved conditional writers](close-wait-starves-writers.md)
- [Append-only credentials recreated a trip that had only been closed](closed-upload-has-no-tombstone.md)
- [A range whose owner loses etcd during a planned move never fails over (open)](closing-range-never-fails-over.md)
- [Clocks that were ahead made valid credentials invalid](cluster-clock-invalidates-credentials.md)
- [Commands failed with "no gateway is up" while a draining gateway served everything](commands-skip-draining-gateway.md)
- [The controllers' compaction aborted their own load of the roots](compaction-aborts-root-load.md)
- [A part from another object disabled the check of a self-copy](concatenation-loses-append.md)
- [Concurrent removals of holds used up a full cluster's reserve](concurrent-removals-block-deletes.md)
- [The rest of an interrupted trip matched no suffix filter](continued-trip-has-no-event.md)
- [A controller whose link dropped large packets completed no failover](controller-behind-mtu-black-hole.md)
- [A controller that could not do its work kept its term](controller-keeps-term-without-nodes.md)
- [A controller that receives no large packets from etcd keeps its term (open)](controller-misses-large-etcd-replies.md)
- [A controller that reached only the targets and etcd kept its term](controller-reaches-only-targets.md)
- [A controller without gateways or a third failure domain kept long terms](controller-without-required-nodes-keeps-term.md)
- [A controller that reached no standby and too few targets kept its term](controller-without-standby-links-keeps-term.md)
- [A conversion, GC or a drain aborted the download of a deleted object](conversion-aborts-download.md)
- [A last copy that a restart would lose permitted an erasure](corrupt-header-permits-an-erasure.md)
- [`test_corrupted_drives_of_two_targets` failed in its own `fsync`](corruption-test-fails-in-fsync.md)
- [A controller in a fast crash loop keeps the leadership, and detects no failure (open)](crash-looping-controller-keeps-term.md)
- [After a power loss, one damaged record in a large zone can keep a range down for good (open)](damaged-zone-blocks-recovery.md)
- [One damaged page of a zone table stopped all writes](damaged-zone-table-stops-writes.md)
- [A condition on a date called a changed object unchanged](date-hides-change.md)
- [A date matched the object of a recreated bucket](date-matches-recreated-bucket.md)
- [A damaged dead record kept a stale drive](dead-record-keeps-a-stale-drive.md)
- [`rebuild --declare-lost` refused one lost failure domain](declare-lost-refuses-one-domain.md)
- [A deleted trip's delayed appends executed in a recreated bucket](delayed-append-in-recreated-bucket.md)
- [A delayed append joined the key's next trip](delayed-append-joins-next-trip.md)
- [A delayed first append recreated a deleted trip](delayed-first-append.md)
- [DeleteObjects answered 404 after it had deleted objects](delete-objects-404-with-effect.md)
- [Concurrent DeleteObjects almost all failed](delete-objects-collapse.md)
- [DeleteObjects answered 200 during a failover](delete-objects-hides-failover.md)
- [A deleted drive file, or a misdirected header, permitted an erasure](deleted-drive-file-permits-an-erasure.md)
- [A deleted lifecycle rule deleted objects that were written afterwards](deleted-rule-deletes-objects.md)
- [Deletes waited for a merge that had no zone](deletes-wait-for-a-blocked-merge.md)
- [Below the overflow floor, deletes wait for the index after a failover (partly open)](deletes-wait-for-the-index.md)
- [Deletions of many trips stalled their owner](deletions-stall-the-owner.md)
- [The documented deployment omitted five safeguards](deployment-omits-safeguards.md)
- [A replaced controller stored a drain that its successor did not see](deposed-controller-admits-drain.md)
- [A replaced controller assigned ranges, and the active one never noticed](deposed-controller-assigns-ranges.md)
- [While a deposed owner reached only the targets, the other gateways ran out of zones](deposed-owner-exhausts-zones.md)
- [The remedy of `writes_discarded` was refused](discarded-writes-remedy-refused.md)
- [The AWS CLI 2.36 could not download a growing trip](download-exceeds-its-checksum.md)
- [A move by download can lose appends (open)](download-move-loses-appends.md)
- [A drain of a half-empty cluster made every write fail](drain-exceeds-capacity.md)
- [The documented drain stopped a cluster of three drives](drain-stops-writes.md)
- [An unfinished move blocks later moves of a grown object](earlier-move-blocks-later-ones.md)
- [An empty last part could not be read](empty-last-part.md)
- [An empty option value widened a command](empty-option-widens-command.md)
- [After a loss of etcd, three empty targets formed a new cluster](empty-targets-form-a-cluster.md)
- [`key enable` gave a configured or unknown key a derived secret](enabled-key-gets-derived-secret.md)
- [A process ended when epoll watches ran out](epoll-watches-end-process.md)
- [Error documents lacked elements that clients read](errors-lack-elements.md)
- [The S3 certificate gave write access to etcd](etcd-accepts-s3-certificate.md)
- [After etcd grows from one member, reads fail during a later outage of etcd](etcd-growth-leaves-outdated-ids.md)
- [With etcd 3.6, a learner failed calls](etcd-learner-fails-calls.md)
- [A failed allocation ended a process without a message](failed-allocation-has-no-message.md)
- [Failed uploads kept their quota's reservations for five minutes](failed-upload-keeps-reservation.md)
- [One failed webhook dropped the events of all others in its range](failed-webhook-drops-other-events.md)
- [Reads stopped after a failover with two usable failure domains (partly open)](failover-needs-three-domains.md)
- [Targets with few zones refuse writes below 85%](few-zones-refuse-writes.md)
- [A complete upload by ffmpeg was discarded](ffmpeg-upload-is-discarded.md)
- [Writes got 507 at a fill of 35% if objects had much metadata](fill-ignores-metadata.md)
- [The first list of targets includes a spare target, which blocks a rebuild](first-list-includes-spare-target.md)
- [Targets that stopped just after `init` counted as incomplete in a rebuild](first-targets-count-as-incomplete.md)
- [A following GET ignored a malformed Range](follow-ignores-invalid-range.md)
- [With virtual-hosted addressing, the uploader's `--follow-owner` wrote to another bucket](follow-owner-drops-virtual-host-bucket.md)
- [The followers of one credential took all connections of a gateway](followers-take-all-connections.md)
- [A rehearsal on a copy of etcd by `--force-new-cluster` reached the live nodes](forced-etcd-copy-reaches-live-nodes.md)
- [After `--force-new-cluster`, etcd's members can differ, and the status named a remedy that failed](forced-etcd-members-diverge.md)
- [A foreign or unopened drive excused the only current replica](foreign-drive-excuses-a-replica.md)
- [ffmpeg's overwrite was discarded if its URL was signed at the start of a second](fresh-ffmpeg-url-is-refused.md)
- [A full cluster closed the trips of vehicles that kept retrying](full-cluster-closes-live-trips.md)
- [After the rebuild of a full cluster, only one key could be enabled](full-cluster-refuses-key-enable.md)
- [A full cluster refused the lifecycle rule that would free it](full-cluster-refuses-lifecycle-rule.md)
- [A full cluster could not record a revocation, so a rebuild undid it](full-cluster-refuses-revocations.md)
- [At the connection limit, HAProxy aborted every transfer](full-gateway-fails-health-check.md)
- [Coded segments were not repaired if the domains outside them were full](full-spare-domain-stops-repair.md)
- [A gateway without etcd voted the healthy one unreachable](gateway-without-etcd-outvotes-the-other.md)
- [A late request that named the generation undid an append or a hold](generation-misses-a-change.md)
- [A deleted key got an earlier generation back](generation-returns.md)
- [`bench fleet` exceeded `--fill` with large backlogs](generator-exceeds-fill.md)
- [The generator counted a phase's last slow request as running time](generator-rate-includes-last-request.md)
- [The restart grace period excused the only current replica](grace-period-excuses-a-replica.md)
- [A cluster that an earlier version had halted could not be rebuilt](halted-old-cluster-refuses-rebuild.md)
- [Behind HAProxy, an abandoned copy replaced a later PUT](haproxy-hides-client-close.md)
- [While no write could commit, held appends displaced the reads](held-appends-displace-reads.md)
- [A healthy gateway stays excluded while the only other one cannot reach etcd (open)](held-gateway-outlasts-usable-ones.md)
- [A legal hold was set without the action, or on another object](hold-without-permission.md)
- [Without etcd, holds, tags and completions got 503 while PUTs continued](holds-wait-for-etcd.md)
- [With HTTP/2, HAProxy ends a failed slow listing like a complete one](http2-hides-a-failed-listing.md)
- [A hung drive in one of three failure domains stopped reads](hung-drive-stops-reads.md)
- [A disk that hung during its open stopped the whole target](hung-open-stops-target.md)
- [A hung drive blocked a failover](hung-source-blocks-recovery.md)
- [64 idle connections made /health answer 503](idle-connections-block-health.md)
- [Connections without credentials filled the S3 port](idle-connections-fill-s3-port.md)
- [Reads stop ten minutes after writes have filled their zones without etcd (open)](idle-seals-stop-reads-without-etcd.md)
- [Elements and headers that restrict an operation were ignored](ignored-conditions.md)
- [An interrupted restore dropped the closed state, and its guard refused newer objects](interrupted-restore-drops-closed-state.md)
- [The next backup copied an interrupted restore over the complete object](interrupted-restore-replaces-backup.md)
- [A quota whose prefix had an invisible character limited nothing](invisible-prefix-limits-nothing.md)
- [A target that could not reach other targets blocked a failover](isolated-target-blocks-recovery.md)
- [`key` and `credential` commands were slow with two failure domains](key-commands-wait-for-three-domains.md)
- [`key list` confirmed a change of the cluster secret without storing the keys](key-list-misses-unrestarted-gateway.md)
- [`key list` rewrote the webhooks each time](key-list-rewrites-webhooks.md)
- [`key remove` called a key invalid that every gateway accepted](key-remove-misses-configured-key.md)
- [A killed gateway omitted completed requests from its access log](kill-omits-access-log-lines.md)
- [A large body waited behind the whole backlog again for each piece](large-body-requeues.md)
- [The deletion of one very large object stalled its owner's thread](large-object-stalls-the-owner.md)
- [A restore above 5 GiB lost rclone's checksum](large-restore-loses-checksum.md)
- [The only running controller resigned during a failover](last-controller-resigns.md)
- [A PUT with a late body undid a later write](late-body-shortens-close-wait.md)
- [A stalled CreateBucket undid a later DeleteBucket](late-bucket-change.md)
- [A disk that was mounted after its target had started was never opened](late-disk-is-never-opened.md)
- [A disk that was mounted late counted as replaced](late-mount-excuses-a-replica.md)
- [A late part, abort or completion undid a later part](late-multipart-request.md)
- [An abandoned PUT or DELETE executed if its close directly followed it](late-mutation-behind-its-close.md)
- [A rehearsal's copy was admitted after a rebuild](late-rehearsal-copy-is-admitted.md)
- [Late requests that the check at the commit does not cover](late-requests-that-remain.md)
- [A target that started as a rebuild ended refused its own drive](late-target-refuses-its-drive.md)
- [Options read a number with a leading zero as octal](leading-zero-is-octal.md)
- [A leased dead segment kept a stale drive](leased-segment-keeps-a-stale-drive.md)
- [An outage of the quotas' ledger closed live trips](ledger-outage-closes-live-trips.md)
- [The lifecycle scan stalled a range with many deleted trips](lifecycle-scan-of-deleted-trips.md)
- [ListBuckets parsed and copied the settings of every bucket](list-buckets-copies-settings.md)
- [A listing across many deleted trips timed out](listing-of-deleted-trips-times-out.md)
- [Concurrent LISTs made a range fail over](listings-cause-failovers.md)
- [Near 85% full, writes wait over 10 s while a target is down or after a power loss](long-waits-at-high-fill.md)
- [One of two gateways lost packets, and voted the healthy nodes out](lossy-gateway-votes-out-peers.md)
- [A repaired loss of a zone header later aborted downloads](lost-header-aborts-downloads.md)
- [With thousands of buckets, reading the catalog saturated etcd](many-buckets-stop-catalog-reads.md)
- [The MD5 ETag of a deleted trip matched its successor](md5-etag-matches-recreated-trip.md)
- [A target that a rebuild had named could not be declared lost by that name](missing-target-has-no-name.md)
- [A new cluster's mistyped failure domain could not be corrected](mistyped-domain-is-permanent.md)
- [A mistyped target name counts as a missing target in a rebuild](mistyped-name-blocks-rebuild.md)
- [Moving an open trip lost appends](move-loses-appends.md)
- [`aws s3 mv` lost a closing append](move-loses-closing-append.md)
- [A move of a closed trip destroyed the trip that had replaced it](move-of-closed-trip-deletes-successor.md)
- [`s5cmd mv` and `rclone moveto` lost the appends of a trip that was not kept](move-of-large-trip-loses-appends.md)
- [`aws s3 mv` lost the appends that followed its listing or HEAD](move-trusts-earlier-size.md)
- [A download of a live object was aborted if its chunks moved during a long wait](moved-chunks-abort-a-delayed-download.md)
- [Before finalization, copies got 503 and multipart moves lost appends (partly open)](moves-before-finalization.md)
- [`aws s3 sync` missed a change during its previous upload](multipart-date-hides-a-change.md)
- [A stale drive that writes needed was never erased](needed-stale-drive-never-erased.md)
- [A partitioned target causes a needless failover, which makes open trips unreadable (open)](needless-failover-stops-reads.md)
- [A new controller that no target could call kept its term](new-controller-takes-targets-for-mounting.md)
- [After a change of term, responses did not name the owner](new-term-omits-owner-names.md)
- [Behind nginx, an abandoned append followed a later DELETE](nginx-executes-abandoned-append.md)
- [Behind nginx, an HTTP/1.0 client took an aborted follow or a failed copy for a success](nginx-hides-abort-from-http-1-0.md)
- [nginx executed a mutation twice when a gateway died](nginx-repeats-mutations.md)
- [A notification filter in S3's encoding selected nothing](notification-filter-is-not-decoded.md)
- [`s3:ListBucket` on an object's ARN allowed listings](object-arn-grants-listing.md)
- [A zone that went offline during the mount failed its drive](offline-zone-fails-the-mount.md)
- [Empty zones that go offline count as free (open)](offline-zones-count-as-free.md)
- [Offline zones stop deletes on a full cluster (open)](offline-zones-stop-deletes.md)
- [A drive that missed two rebuilds makes removed targets count as missing (open)](old-drive-lists-removed-targets.md)
- [A slightly old drive had no zone for recovery's rewrite](old-drive-stops-recovery.md)
- [An empty or restored etcd made removed keys and revoked credentials valid](old-etcd-revives-credentials.md)
- [One drive halted a cluster whose etcd was intact](one-drive-halts-the-cluster.md)
- [One replaced drive stopped all requests until `declare-lost`](one-replaced-drive-needs-operator.md)
- [A replacement target never joined while the controller could not connect to an earlier one](one-way-link-blocks-replacement.md)
- [One zone header of another drive made a whole drive foreign](one-zone-makes-a-drive-foreign.md)
- [An open request changed objects after its credentials had become invalid](open-request-outlives-revocation.md)
- [After one start on old copies, the original drives were stale for ever](original-drives-stay-stale.md)
- [Another bucket postponed the closing of idle trips](other-bucket-postpones-closing.md)
- [A late request passed as the retry of another, or as the successor of a late one](other-request-passes-as-retry.md)
- [A restart of targets evicted kept trips that were within their budget](outage-evicts-kept-trips.md)
- [While a target was down, kept trips had no limit](outage-lifts-kept-trip-limit.md)
- [After many deletions, every new key counted as recently changed](overflowing-marks-delay-new-keys.md)
- [A change of a bucket took effect although its 503 named overload](overload-refusal-has-effect.md)
- [DeleteObjects quoted oversized keys](oversized-delete-key.md)
- [An overwrite aborted a download, and clients then joined two objects (partly open)](overwrite-aborts-download.md)
- [A rebuild took a cluster's own drives for several clusters](own-drives-are-several-clusters.md)
- [The cluster's own drives became foreign around a rebuild](own-drives-become-foreign.md)
- [An owner whose link dropped large packets kept its ranges](owner-behind-mtu-black-hole.md)
- [With two usable failure domains, an owner without etcd keeps a range that it cannot read (open)](owner-without-etcd-keeps-unreadable-range.md)
- [A GET of a trip's only part mixed two sizes](part-read-mixes-two-sizes.md)
- [A partitioned gateway stayed ready](partitioned-gateway-stays-ready.md)
- [Partitioned gateways voted every healthy target out of service](partitioned-gateways-disable-targets.md)
- [Nodes that are partitioned together serve a revoked key when the partition ends (open)](partitioned-nodes-miss-a-revocation.md)
- [A target that could not reach the other targets stopped GC](partitioned-target-stops-gc.md)
- [Behind a proxy, a paused gateway stalled uploads for a minute](paused-gateway-behind-proxy.md)
- [A paused gateway executed an administrator's command late](paused-gateway-undoes-command.md)
- [A client that paused within a large refused body got a reset](paused-refused-body-loses-connection.md)
- [Unsigned, pipelined requests stopped a gateway's appends](pipelined-requests-stall-gateway.md)
- [`s5cmd mv` lost a key that contains a space](plus-in-copy-source.md)
- [Behind nginx, one GET with large metadata took all gateways out of service](proxy-refuses-large-head.md)
- [`test_proxies_avoid_gateway_that_reaches_no_controller_and_no_target` failed now and then](proxy-test-fails-on-abort.md)
- [A PUT during a large append left chunks that counted as live](put-leaks-direct-pieces.md)
- [pyarrow's copy of a large trip timed out](pyarrow-copy-times-out.md)
- [A range tried every thread of two partitioned gateways](range-tries-every-partitioned-thread.md)
- [Ranges alternate between gateways that the controller cannot call (open)](ranges-alternate-between-uncallable-gateways.md)
- [A failover assigned ranges to gateways that could not reach etcd](ranges-assigned-to-gateways-without-etcd.md)
- [Ranges kept returning to a gateway whose link to etcd or the targets dropped large packets](ranges-return-to-stalling-gateway.md)
- [rclone's defaults cannot download a large, growing trip (a limit)](rclone-refuses-growing-trip.md)
- [A few seconds of read errors lost acknowledged writes](read-errors-hide-records.md)
- [The example reader failed when one gateway died](reader-fails-on-gateway-loss.md)
- [Reads at a partitioned owner prevented its failover](reads-block-a-failover.md)
- [A range that is only read stays with an owner that can confirm no read (open)](reads-cause-no-failover.md)
- [Without etcd's majority, one stopped target of three stops all reads (a limit)](reads-need-etcd-or-three-replicas.md)
- [A rebuild adopted another cluster's drive, and erased the real data](rebuild-adopts-foreign-drive.md)
- [A rebuild adopted a drive from a rehearsal](rebuild-adopts-rehearsal-drive.md)
- [A rebuild believed copies of drives in three failure domains (partly open)](rebuild-believes-copied-drives.md)
- [A rebuild took a file beneath a mount point for the real drive](rebuild-believes-mount-point-file.md)
- [A rebuild believed two rolled-back replicas while the third was absent](rebuild-believes-two-rollbacks.md)
- [With a target of version 0.2.0, a rebuild fails late and blames unmounted drives](rebuild-blames-mounts-for-old-target.md)
- [A rebuild says that a restarting target runs a version before 0.3.0](rebuild-calls-restarting-target-old.md)
- [A rebuild of etcd closed every live trip](rebuild-closes-live-trips.md)
- [A rebuild demanded targets that were drained and removed](rebuild-demands-removed-targets.md)
- [A rebuild restored only 1,000 revocations](rebuild-forgets-revocations.md)
- [After a rebuild, deferred replicas of an absent target were never repaired](rebuild-misses-target-of-backing-replicas.md)
- [A rebuild did not notice unmounted drives in three failure domains](rebuild-misses-unmounted-drives.md)
- [A second rebuild used the epochs of the first](rebuild-reuses-epochs.md)
- [`rebuild --declare-lost` left a half-empty cluster unavailable](rebuild-rewrites-whole-tail.md)
- [A rebuild could select a discarded checkpoint that had one copy](rebuild-selects-discarded-checkpoint.md)
- [A rebuild selected a checkpoint whose index blocks another range had released](rebuild-selects-released-checkpoint.md)
- [A rebuild undid a change of bucket settings that a client had seen](rebuild-undoes-observed-settings.md)
- [A rebuild with an outdated `--targets` erased acknowledged writes (a limit)](rebuild-with-outdated-count.md)
- [A rebuild whose drives had no list of targets believed too low a count](rebuild-without-a-list-believes-the-count.md)
- [A recreated bucket forgot its deleted trips (one refusal remains open)](recreated-bucket-forgets-trips.md)
- [A recreated bucket's events overtook the backlog of its predecessor](recreated-bucket-reorders-events.md)
- [The refusal of a large write lacked the generation](refusal-lacks-generation.md)
- [Refusals of many trips keep a range's idle trips open](refusals-keep-other-trips-open.md)
- [A first append that got 400 delayed the key's next trip](refused-append-blocks-next-trip.md)
- [A refused append changed the object's date](refused-append-changes-date.md)
- [A bucket change that got 503 stopped reads with two failure domains](refused-bucket-change-stops-reads.md)
- [A refused copy made its source's DELETE free nothing for a day](refused-copy-keeps-source.md)
- [A DeleteBucket that got 409 stopped the bucket's expiration](refused-delete-bucket-stops-expiration.md)
- [A refused DeleteBucket stopped requests in a later outage](refused-deletion-leaves-ranges-closed.md)
- [A refused rebuild listed a spare target, and every later rebuild was refused](refused-rebuild-lists-spare-target.md)
- [Refused requests evicted every kept trip](refused-write-evicts-kept-trips.md)
- [A rebuild that is rehearsed from a snapshot halts the live cluster, and can delete its objects](rehearsal-halts-live-cluster.md)
- [A rehearsal from a snapshot reached live nodes of version 0.2.0](rehearsal-reaches-older-nodes.md)
- [SIGHUP and check-config accepted an expired or wrongly signed certificate](reload-accepts-invalid-certificate.md)
- [`remove` reported success for a target that had a controller's name](remove-ignores-shared-name.md)
- [`remove` refused a target that the status had shown as drained](remove-refuses-drained-target.md)
- [A `remove` that timed out reported no active controller](remove-reports-no-controller.md)
- [Removing a local controller lowered the count of targets](removed-controller-lowers-target-count.md)
- [`remove --drive 0` hid every later unreadable drive](removed-drive-0-hides-failures.md)
- [Removed drives counted as missing in a rebuild](removed-drives-block-rebuild.md)
- [Removing holds or tags, or completing uploads, used up a full cluster's reserve](removed-holds-block-deletes.md)
- [A removed or displaced node stayed ready](removed-node-stays-ready.md)
- [A webhook could be removed while a configuration named it](removed-webhook-stays-in-use.md)
- [No log named the renamed drive file that kept a stale drive](renamed-drive-file-is-not-logged.md)
- [The upgrade from 0.1.0 refused the last renamed failure domain](renamed-failure-domains-refused.md)
- [A repair that could not fit filled the smallest failure domain](repair-fills-the-smallest-domain.md)
- [`repair_rate` delayed the repair of last copies](repair-rate-delays-last-copies.md)
- [`RepairStarvationTest` depended on the placement of one object](repair-starvation-test-sample.md)
- [Nothing was repaired above 90% fill, and stale drives were not erased for it](repair-stops-above-ceiling.md)
- [A gateway whose link was just repaired took the ranges of a healthy owner](repaired-gateway-votes-out-owner.md)
- [A repaired offline zone made a restarted target useless as a witness](repaired-offline-zone-discredits-standbys.md)
- [A repeated `key remove` did not wait for the drives](repeated-key-removal-is-unconfirmed.md)
- [A repeated recovery halted a cluster whose etcd was intact](repeated-recovery-halts-the-cluster.md)
- [After most gateways had crashed, every later failover waited 5 s](repeated-wait-for-crashed-gateways.md)
- [A replaced part kept its space until the upload ended](replaced-part-keeps-space.md)
- [A replaced URL still received new events](replaced-webhook-receives-events.md)
- [A reservation in another range caused a final 403](reservation-in-other-range-gives-403.md)
- [Responses were not XML 1.0](responses-not-xml.md)
- [A restart forgot reported damage](restart-forgets-damage.md)
- [The restore accepted a damaged backup](restore-accepts-damaged-backup.md)
- [The restore advised deleting a newer object](restore-advises-deleting-newer-object.md)
- [The restore changed the ETag of an upload that had only been closed](restore-changes-closed-upload.md)
- [The restore failed for objects at the limits of tags and headers](restore-fails-at-the-limits.md)
- [The restore failed for metadata with a non-ASCII space](restore-fails-on-unicode-space.md)
- [After a range had served from a restored root, every rebuild failed (partly open)](restored-root-blocks-the-rebuild.md)
- [A root from an etcd snapshot crashed its owner instead of halting the cluster](restored-root-crashes-the-owner.md)
- [A root from an etcd snapshot served without its tail, and reset live data](restored-root-misses-reset-tail.md)
- [A lifecycle rule from an etcd snapshot deleted objects before the halt](restored-rule-deletes-objects.md)
- [The download of a deleted object and the writes that need its space](retained-chunks-delay-writes.md)
- [Append-only credentials can test guesses of stored bytes (a limit)](retry-reveals-stored-bytes.md)
- [An almost empty cluster answered 507 when its third failure domain returned](returning-domain-answers-507.md)
- [A replaced node's address made healthy controllers resign](reused-address-causes-resignations.md)
- [A gateway without etcd, after a pause, or with a stuck thread served revoked credentials](revocation-misses-a-gateway.md)
- [`key remove` did not wait for a gateway that was down, and warned about one that had the revocation](revocation-skips-down-gateway.md)
- [With many revocations, a new one never applied](revocations-stop-applying.md)
- [A revocation succeeded although etcd had lost it](revoke-succeeds-after-etcd-loss.md)
- [A drain onto smaller zones filled the remaining old targets](rewrites-fill-old-targets.md)
- [An undetected rollback permitted the erasure of the last copy](rollback-counts-as-a-release.md)
- [The runbook promised `writes_discarded` for every loss](runbook-overstates-writes-discarded.md)
- [After a listing, s3fs omitted later appends](s3fs-reads-listed-size.md)
- [`s5cmd cat` truncates its output and exits with 0 (a limit)](s5cmd-cat-truncates.md)
- [`s5cmd sync --delete` empties its destination if the listing fails (a limit)](s5cmd-sync-empties-mirror.md)
- [Many parts of open uploads made a range fail over every 5 s](scans-of-many-parts.md)
- [An open trip that was copied onto itself was neither kept nor closed](self-copied-trip-is-not-open.md)
- [A multipart self-copy discarded tags that preceded its first part](self-copy-discards-early-tags.md)
- [A multipart self-copy truncated a concurrent PUT](self-copy-truncates-put.md)
- [A copy onto its own key undid other mutations](self-copy-undoes-mutations.md)
- [Nodes trusted an etcd member that had formed a cluster of its own](separate-etcd-member-is-trusted.md)
- [Shared segments were never drained onto larger blocks](shared-segments-onto-larger-blocks.md)
- [Shared segments were never repaired or drained onto smaller zones](shared-segments-onto-smaller-zones.md)
- [After a split, GC used up its last zones, and writes got a lasting 507](shared-victims-stop-gc.md)
- [After several short terms, a partitioned controller is replaced only after up to 29 s (open)](short-terms-delay-takeover.md)
- [A download that a shutdown aborted was missing from the access log](shutdown-omits-download-from-access-log.md)
- [A shutdown omitted the keys of DeleteObjects from the access log](shutdown-omits-keys-from-access-log.md)
- [A steadily arriving body expired as idle](slow-body-expires.md)
- [One gateway's slow clock let a late PUT enter a recreated bucket](slow-clock-dates-recreated-bucket.md)
- [An etcd leader with a slow disk stopped all failovers](slow-etcd-leader-stops-failover.md)
- [A DELETE or copy with a slow head undid a later write](slow-head-undoes-later-write.md)
- [Each slow or presigned part reads all parts of its upload](slow-parts-scan-their-upload.md)
- [A steady, slow reader was disconnected behind a proxy](slow-reader-behind-proxy.md)
- [One drive whose reads hung stopped GC, and most writes](slow-reads-stop-gc.md)
- [A slow first append could not recreate a deleted trip](slow-recreation-is-refused.md)
- [The check for overtaken requests starved slow clients](slow-requests-starve.md)
- [Two slow targets caused 507 at 85% full](slow-targets-cause-507.md)
- [Over TLS, a sender above the minimum rate timed out](slow-tls-sender-times-out.md)
- [Small writes hide the stall of an owner without etcd (open)](small-writes-hide-a-stall.md)
- [A rebuild from a snapshot counted unmounted targets as complete](snapshot-rebuild-counts-empty-targets.md)
- [`rebuild --halt` left no id on the drives](snapshot-rebuild-leaves-no-id.md)
- [A restored snapshot reused a version of the list of targets, and the rebuild lost writes](snapshot-reuses-list-version.md)
- [A stale drive was erased before anything had read the remaining copy](stale-drive-erased-before-a-scrub.md)
- [A stale drive with the last intact copy was erased](stale-drive-erased-with-last-copy.md)
- [After two drives returned with old contents, 507 outlasted the shortage](stale-drives-cause-507.md)
- [Two stale drives stayed unused for a minute while writes got 507](stale-drives-idle-during-507.md)
- [Outdated figures of kept trips evicted others, and delayed evictions](stale-kept-trip-figures.md)
- [A restored trip that grew kept a wrong MD5](stale-md5-in-metadata.md)
- [rclone's age filters deleted or skipped a trip that had just grown](stale-mtime-in-metadata.md)
- [An earlier outage delayed the resignation of a partitioned controller](stale-resignation-count.md)
- [With one of three failure domains down, one mutation stopped its range's reads](stalled-write-stops-reads.md)
- [A controller that stalled repeatedly kept its term](stalling-controller-keeps-term.md)
- [Repeated stalls of other nodes made the controller resign](stalls-look-like-mtu-faults.md)
- [A standby controller that runs through a rebuild cannot take over](standby-outlasts-rebuild.md)
- [A range stayed unassigned although an excluded gateway had the memory for it](starved-gateway-excluded-from-failover.md)
- [A gateway that is starved of CPU made writes wait over 10 s](starved-gateway-keeps-ranges.md)
- [StatusFiguresTest failed on one seed in a hundred](status-figures-test.md)
- [The status does not name a hung drive for 30 s (open)](status-hides-a-hung-drive.md)
- [After a split, a summary of dropped events had another range's sequencer](summary-covers-other-range.md)
- [A suspended owner dated writes early, so they expired early](suspended-owner-dates-writes-early.md)
- [A suspended owner executed a delayed mutation](suspended-owner-executes-late-mutation.md)
- [Hundreds of lifecycle rules by tag caused continual failovers](tag-rules-stall-the-owner.md)
- [Tags used up a full cluster's reserve, and no DELETE succeeded again](tags-block-deletes.md)
- [The key of TLS session tickets was never replaced](ticket-key-never-replaced.md)
- [A timeout cancelled a superblock write, and the drive stayed stalled until a restart](timeout-cancels-superblock-write.md)
- [Tiny appends filled a cluster within a quota](tiny-appends-evade-a-quota.md)
- [Bodies of tiny chunks stalled a gateway](tiny-chunks-stall-gateway.md)
- [Over HTTPS, an asyncio client's close went unnoticed](tls-close-notify-is-ignored.md)
- [Tombstones keep an empty cluster full (open for buckets that still exist)](tombstones-keep-cluster-full.md)
- [A torn footer kept a stale drive that writes needed](torn-footer-keeps-a-stale-drive.md)
- [One transient NVMe status failed a ZNS drive](transient-nvme-status-fails-a-drive.md)
- [Different trips had the same ETag, so `s3cmd sync` mixed up their bytes](trips-share-an-etag.md)
- [Two clocks that were ahead, among 12, expired new objects](two-fast-clocks-expire-objects.md)
- [Unanswered DNS queries for a webhook kept a gateway from reconnecting to its targets](unanswered-lookups-block-connections.md)
- [A partitioned gateway, or one whose link dropped large packets, served a removed key](unanswered-round-counts-as-check.md)
- [A gateway that could not check for revocations closed the live trips that it refused](unchecked-gateway-closes-live-trips.md)
- [A delete that permitted an erasure was dropped afterwards](undecided-delete-permits-an-erasure.md)
- [A repair that permitted an erasure was dropped afterwards](undecided-repair-permits-an-erasure.md)
- [A target that the controllers did not hear kept its replicas for ever](unheard-target-hides-lost-drive.md)
- [One cut link to the controller stopped all writes beside a small failure domain](unheard-target-stops-writes-beside-full-domain.md)
- [Three unheard targets made the status `unavailable`, although every read succeeded](unheard-targets-count-as-unreadable.md)
- [After a rebuild, all requests wait for a stopped target that never joined](unjoined-target-is-awaited.md)
- [The failed drives of an unlisted target were not repaired](unlisted-target-is-not-repaired.md)
- [With two failure domains, a restarted gateway refused preflights](unlogged-change-disables-cors.md)
- [The health was `ok` while a replaced etcd member was still a learner](unpromoted-learner-is-healthy.md)
- [The replicas of an unreachable or crash-looping target were never repaired](unreachable-target-is-never-repaired.md)
- [A drive that fails every read stays healthy](unreadable-drive-gets-repairs.md)
- [An unready gateway accepted a follower, and aborted it at once](unready-gateway-accepts-follower.md)
- [A full cluster answered 503 for minutes, with health `ok`](unreclaimable-garbage-prevents-507.md)
- [The manual admitted etcd versions that lose writes](unsuitable-etcd-versions.md)
- [During an upgrade, a self-copy in parts got a false 412](upgrade-fails-self-copy-silently.md)
- [A rolling upgrade refused changes of buckets](upgrade-refuses-bucket-changes.md)
- [An aborted multipart copy keeps its source, and a skipped range does not (open)](upload-does-not-name-its-source.md)
- [The example uploader misjudged whether the trip equals the recording](uploader-misjudges-trip.md)
- [Open or aborted multipart uploads blocked every DELETE on a full cluster](uploads-block-deletes.md)
- [The drives held the webhooks' secrets unencrypted](webhook-secret-is-unencrypted.md)
- [Writes waited while the data of a stale drive was read elsewhere](writes-wait-for-a-stale-drive.md)
- [A wrong clock pruned revocations of unexpired credentials](wrong-clock-prunes-revocations.md)
- [Targets with other zone or block sizes stopped writes, repairs and drains](zone-geometries-differ.md)
