# Credentials over STS

## Problem

`zonestore credential issue` starts a process, reads etcd and needs the cluster secret. Provisioning 2 million vehicles with it takes 8 to 11 hours.
A stolen vehicle could be revoked only by the ids of its credentials, which the operator had to record.

## Interface

| Option | Verdict |
| --- | --- |
| A batch mode of the command | It still puts the cluster secret on the provisioning host |
| S3 Express's CreateSession | It covers a whole bucket for five minutes |
| A library that derives credentials from the access key, without a request | It would be the fastest, but each language needs one, and it cannot know the revocations |
| **STS's AssumeRole** | Every SDK has it. The gateway runs the existing derivation, and stores nothing |

STS signs for the service `sts`, and most SDKs send no `x-amz-content-sha256`, so the gateway reads the body before it knows the client. It does so as for a form: at most 20 KiB,
and charged to no body budget. My first plan used the reader of XML bodies. That would have charged all unauthenticated requests to one credential's share, which slow senders could use up.
The body's own hash is always what is verified. With S3's rule for presigned URLs, `UNSIGNED-PAYLOAD`, the holder of one such URL could have chosen any policy.

## Policies

A scope has one bucket, one prefix and six actions. An IAM evaluator in the token would have put JSON matching on every append. So a policy is converted once, and refused unless it converts exactly:

| Policy | Why it is refused |
| --- | --- |
| `trips/vehicle-1*` | It includes `vehicle-12`, which is rarely intended, and the command refuses it too |
| `trips/a/` without `*` | IAM takes it for one key, so a prefix would be wider |
| Two prefixes, even nested ones | The union of their actions on the shorter prefix is wider |
| `s3:prefix` on a statement with other actions | In IAM the condition is false for those, so they are not granted |
| ListBucket on the bucket without a condition, beside a prefix | It asks for more than the scope lists. The message names the remedy |
| A repeated name, such as two `Effect`s, or a NUL | The JSON library would keep the last value, or stop reading |

## Revoking a session

A revocation must cover the credentials that were issued under a name so far, and no later ones.

| Option | Verdict |
| --- | --- |
| The time of issue in the token | A gateway whose clock is ahead issues credentials that escape |
| etcd's revision | It restarts after a rebuild |
| A counter for the whole cluster | It needs a record of its own that survives a rebuild, and orders unrelated revocations |
| **A counter per name** | The revocation `session/NAME/N` is one more immutable record, which the existing code copies to the drives |

The token carries the highest N that its gateway knew. A gateway that lags therefore issues credentials that are already revoked, never ones that escape.
Gateways poll twice a second, which would have made "revoke, then provision again" fail. So the command asks each gateway to load the revocations before it returns.

Three things could restart a counter below the N of valid credentials:

- **Pruning.** These records are never pruned. One for each of 2 million vehicles would exceed the 360,000 that a full cluster records, but only revoked names have one.
- **A rebuilt etcd,** before the drives have restored it. The command then waits for the restore first.
- **A record that a full cluster could only summarize, and a rebuild has lost.** All earlier credentials become invalid, because no clock bounds their expiration.
  A gateway that ran through the rebuild would still issue the lost N, so it discards its counters.

## Speed

`bench/s3_features.py --only sts`, on a loaded machine, without profile-guided optimization:

| Request | Gateway CPU per request |
| --- | --- |
| One boto3 client, 718 per second | 140 µs |
| Four clients that repeat signed requests, 3,600 per second | 78 µs, or 12,800 per core-second |
| The same, with a prefix of 1,001 bytes | 133 µs |

The Python clients limit these rates, so each request also pays for waking the gateway.
