# Error documents lacked elements that clients read

**Found by** an independent tester (a model) that replayed other stores' bug reports. The last two rows were found by searching the tested clients for their uses of an error's elements.

| Element | Error | Symptom without it |
| --- | --- | --- |
| `ActualObjectSize` | `InvalidRange` | The AWS CRT could not download an empty object. It starts with a range, and repeats the request without one if this element is 0 |
| `Condition` with `If-None-Match` | `PreconditionFailed` | s3fs's exclusive write to an existing key raised a general `OSError` instead of `FileExistsError` |
| `ServerTime` | `RequestTimeTooSkewed` | The JavaScript SDK corrects its clock by this element or by the `Date` header, which a browser hides unless CORS exposes it. No browser was run |

**Cause.** Every error had the same elements. S3's reference lists none of these, and the tests checked only codes.

**Fix.** A handler can add elements to the error that it returns. Only the owner knows which of a write's conditions failed, so it reports `If-None-Match` in the error's detail.
An owner of 0.3.0 sends no detail, and the element is then absent as before.

**Not added.** botocore also reads `Region`, but only to follow a redirect or a refusal of the signature's region, and ZoneStore sends neither. Beyond these, botocore, s3transfer,
aiobotocore, s3fs and the CRT's S3 library read only `Code` and `Message`. The Go clients and pyarrow were not searched.

**Tests.** `test_crt_downloads_an_empty_object`, `test_s3fs_recognizes_an_existing_object_in_an_exclusive_write` and `test_refusal_of_a_skewed_clock_names_the_server_time`.
