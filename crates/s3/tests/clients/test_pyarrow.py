"""pyarrow, which is built on Amazon's C++ SDK, with no settings but the endpoint and the credentials."""

import os

import pyarrow
from pyarrow import fs, parquet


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
