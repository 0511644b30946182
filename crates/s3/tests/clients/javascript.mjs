// Usage: node javascript.mjs ENDPOINT BUCKET FILE. Leaves only the object "in parts".

import assert from "node:assert/strict";
import { createReadStream, readFileSync } from "node:fs";
import { GetObjectCommand, PutObjectCommand, S3 } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const [endpoint, Bucket, file] = process.argv.slice(2);
const client = new S3({ endpoint, region: "us-east-1" });
const bytes = readFileSync(file);

await client.putObject({ Bucket, Key: "streamed", Body: createReadStream(file) });
await new Upload({ client, params: { Bucket, Key: "in parts", Body: createReadStream(file) } }).done();
await client.copyObject({ Bucket, Key: "copied", CopySource: `${Bucket}/in%20parts` });
const upload = await getSignedUrl(client, new PutObjectCommand({ Bucket, Key: "presigned" }));
assert.equal((await fetch(upload, { method: "PUT", body: bytes })).status, 200);

for (const Key of ["streamed", "in parts", "copied", "presigned"]) {
  const { Body } = await client.getObject({ Bucket, Key });
  assert.ok(bytes.equals(await Body.transformToByteArray()), Key);
}
const download = await fetch(await getSignedUrl(client, new GetObjectCommand({ Bucket, Key: "in parts" })));
assert.ok(bytes.equals(Buffer.from(await download.arrayBuffer())));
await client.deleteObjects({ Bucket, Delete: { Objects: ["streamed", "copied", "presigned"].map((Key) => ({ Key })) } });
