# pyarrow's copy of a large trip timed out

**Found by** an independent tester (a model) of the S3 clients.

**Symptom.** `S3FileSystem.copy_file` of a trip of 1,400 MiB failed after three attempts, 2 of 2 times. No copy was made, and nothing was lost. With `request_timeout=120` it succeeds.

**Cause.** pyarrow gives up after 3 s without a byte. A copy responded only once it had committed, and this one needs 3.4 s of CPU for its MD5.

**Not built in 0.3.0.** Amazon S3 sends status 200 early, and then white space. Every later error, such as a 412 or a 503, would then arrive in the body of a 200, and a client that checks only the status would delete the source of a failed move.
That is worse than a clear failure.

**Fix (0.4.0).** A third option is that of slow listings. One second after it has opened its source, a copy or a copied part sends status 200 and the start tag of its result, and then whitespace every second.
A later error closes the connection within the chunked body, so no client can take the response for complete. Errors of the source and its conditions precede that second, and keep their status.

pyarrow now copies a trip of 2,000 MiB in 7.4 s. With 0.3.0 the same call failed after 11.3 s (one run each, memory drives, an unoptimized build for the former).

**Do moves keep their source?** A relay answered every copy with such a truncated response. All six clients retried, and none deleted the source:

| Client | Attempts | Result |
| --- | --- | --- |
| pyarrow, s3fs | 3, 25 | An exception |
| rclone, s5cmd, s3cmd | 4, 3, 6 | An error, and a status other than 0 |
| `aws s3 mv` of the AWS CLI 2.34.24 | 3 | **No message, and status 0** |

The last row was a surprise. By its source, the CLI's test for a failed precondition itself fails on any error without a response, such as a closed connection or a read timeout, and the failure is never counted.
So the `aws s3` commands get no early status. They do not need one, because they copy in parts of 8 MiB. Neither does a request in HTTP/1.0, whose body cannot be seen to be truncated.

**Cost.** A copy that fails after its first second, as in a failover, ends with a closed connection instead of a status that names the cause. The gateway logs the cause, and the access log has status 200.
A slow copy's response lacks `x-amz-expiration`. A connection can also close after the commit, which is an unknown outcome like any other.

**Tests.** `tests/fault/test_slow_copy.py`, which delays copies by pausing the targets. It also shows that both documented proxies pass on the truncation, and a client's close during the response.
