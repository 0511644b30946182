"""pyarrow, which is built on Amazon's C++ SDK, with no settings but the endpoint and the credentials."""

import os

import pyarrow
import pytest
from pyarrow import fs, parquet

from cluster import S3_OFFSET
from relay import relay


def test_a_table_is_written_moved_and_read(cluster, bucket):
    key_id, secret = cluster.token.split(".")
    where = {"region": "us-east-1", "endpoint_override": cluster.s3_url(), "tls_ca_file_path": cluster.ca}
    s3 = fs.S3FileSystem(access_key=key_id, secret_key=secret, **where)
    table = pyarrow.table({"id": range(30_000), "photo": [os.urandom(400) for _ in range(30_000)]})

    s3.create_dir(f"{bucket}/in")
    parquet.write_table(table, f"{bucket}/in/a b.parquet", filesystem=s3)
    s3.move(f"{bucket}/in/a b.parquet", f"{bucket}/in/a+b.parquet")
    assert parquet.read_table(f"{bucket}/in", filesystem=s3).equals(table)
    s3.delete_dir_contents(bucket)
    assert s3.get_file_info(fs.FileSelector(bucket)) == []


@pytest.mark.parametrize("checksums", ["when_required", "when_supported"])
def test_a_put_that_heard_nothing_undoes_no_later_one(cluster, s3, bucket, monkeypatch, checksums):
    if cluster.ca:
        pytest.skip("the relay must read what it passes on")
    monkeypatch.setenv("AWS_REQUEST_CHECKSUM_CALCULATION", checksums)
    with relay(cluster.port + S3_OFFSET) as (address, losses):
        where = {"region": "us-east-1", "endpoint_override": address, "allow_delayed_open": True}
        once = fs.AwsStandardS3RetryStrategy(max_attempts=2)
        arrow = fs.S3FileSystem(access_key="oncekv", secret_key="oncekv", retry_strategy=once, **where)
        # libcurl sends a request again only if it has used the connection before.
        arrow.get_file_info(f"{bucket}/a")
        losses.append(lambda: s3.put_object(Bucket=bucket, Key="a", Body=b"later"))
        with pytest.raises(OSError, match="may have been applied"), arrow.open_output_stream(f"{bucket}/a") as out:
            out.write(b"first")
    assert s3.get_object(Bucket=bucket, Key="a")["Body"].read() == b"later"
