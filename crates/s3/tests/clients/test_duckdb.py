"""DuckDB, with no settings but the endpoint and the credentials. It checks its makers' signature on `httpfs`."""

import duckdb
import pytest
from duckdb_extensions import import_extension

ROWS = 1_000_000


@pytest.mark.parametrize("style", ["path", "vhost"])
def test_a_table_is_written_and_queried(cluster, bucket, style, tmp_path):
    if cluster.ca and style == "vhost":
        pytest.skip("the certificate of a dev cluster does not cover BUCKET.localhost")
    key_id, secret = cluster.token.split(".")
    endpoint = cluster.s3_url(host="localhost").split("//")[1]
    duck = duckdb.connect(config={"extension_directory": str(tmp_path), "autoinstall_known_extensions": False})
    import_extension("httpfs", con=duck)
    for statement in [
        "LOAD httpfs",
        f"SET ca_cert_file = '{cluster.ca or ''}'",
        f"""CREATE SECRET (TYPE s3, KEY_ID '{key_id}', SECRET '{secret}', ENDPOINT '{endpoint}',
                           URL_STYLE '{style}', USE_SSL {bool(cluster.ca)})""",
        f"COPY (SELECT range AS id, md5(range::text) AS text FROM range({ROWS})) TO 's3://{bucket}/in/a b.parquet'",
    ]:
        duck.execute(statement)
    intact = duck.sql(f"SELECT sum(id) FROM 's3://{bucket}/in/*.parquet' WHERE text = md5(id::text)")
    assert intact.fetchall() == [(sum(range(ROWS)),)]
