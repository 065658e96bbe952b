// Usage: node client_test.js BUCKET INPUT_FILE OUTPUT_FILE, with the endpoint and credentials in AWS_* variables.
import assert from "node:assert/strict";
import { createReadStream } from "node:fs";
import { writeFile } from "node:fs/promises";
import { Readable } from "node:stream";
import { PutObjectCommand, S3 } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const [Bucket, inputPath, outputPath] = process.argv.slice(2);
const client = new S3({ endpoint: process.env.AWS_ENDPOINT_URL, forcePathStyle: true });

const object = { Bucket, Key: "directory/object" };
await new Upload({ client, params: { ...object, Body: createReadStream(inputPath) } }).done();
await writeFile(outputPath, (await client.getObject(object)).Body);

// A buffer has a signed hash, a stream is aws-chunked, and a presigned URL has the offset in its query.
const trip = { Bucket, Key: "trip" };
await client.putObject({ ...trip, WriteOffsetBytes: 0, Body: "one" });
const stream = Readable.from([Buffer.from("two")]);
assert.equal((await client.putObject({ ...trip, WriteOffsetBytes: 3, Body: stream, ContentLength: 3 })).Size, 6);
const url = await getSignedUrl(client, new PutObjectCommand({ ...trip, WriteOffsetBytes: 6 }));
assert.equal((await fetch(url, { method: "PUT", body: "three" })).status, 200);
assert.equal(await (await client.getObject(trip)).Body.transformToString(), "onetwothree");

assert.equal((await client.listObjectsV2({ Bucket })).KeyCount, 2);
await client.deleteObjects({ Bucket, Delete: { Objects: [{ Key: trip.Key }] } });
