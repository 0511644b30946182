//! Reaches an S3 bucket, so that only silence times out, however slow the link is.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream, stream::BoxStream};
use object_store::{
    Certificate, ClientOptions, GetOptions, GetRange, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    client::ClientConfigKey,
    path::Path as Name,
    prefix::PrefixStore,
};
use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

const DAY: Duration = Duration::from_secs(24 * 3600);

pub type Store = Arc<dyn ObjectStore>;

pub fn bucket_and_path(location: &Path) -> Option<(&str, &str)> {
    let rest = location.to_str()?.strip_prefix("s3://")?;
    Some(rest.split_once('/').unwrap_or((rest, "")))
}

/// From the variables that begin with `AWS_`. The library's own way to read them can't be given certificates.
pub fn settings(ca: Option<&Path>) -> Result<AmazonS3Builder> {
    let bundle = env::var_os("AWS_CA_BUNDLE").filter(|path| !path.is_empty()).map(PathBuf::from);
    // As with Amazon's tools, a bundle replaces the system's authorities. `--ca` may be meant for the cluster alone.
    let mut options = ClientOptions::new().with_no_system_certificates(bundle.is_some());
    for path in bundle.as_deref().into_iter().chain(ca) {
        let read = fs::read(path).and_then(|pem| oncekv_text::certificates(&pem));
        for certificate in read.with_context(|| path.display().to_string())? {
            options = options.with_root_certificate(Certificate::from_der(&certificate)?);
        }
    }
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    for (name, value) in env::vars_os() {
        let name = name.to_string_lossy();
        if name.starts_with("AWS_")
            && let Ok(setting) = name.to_ascii_lowercase().parse()
        {
            builder = builder.with_config(setting, value.to_string_lossy());
        }
    }
    Ok(builder)
}

/// Gives one store for uploads of archives, and before it one for all else.
pub fn open(settings: AmazonS3Builder, bucket: &str, path: &str) -> Result<(Store, Store)> {
    let builder = settings.with_bucket_name(bucket).with_allow_http(true);
    // Without them, the library would wait for a cloud machine's metadata service.
    let has_key = builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some();
    ensure!(has_key, "a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and perhaps AWS_ENDPOINT_URL");
    // The default, 30 s, covers a whole download.
    let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
    let build = |builder: AmazonS3Builder, silence: &str| -> Result<Store> {
        let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), silence);
        Ok(Arc::new(PrefixStore::new(builder.build()?, Name::parse(path)?)))
    };
    // The library counts an upload as silence, and against the time for retries. A dead connection is found by TCP's
    // own timeout, which it sets to 30 s.
    let uploads = builder.clone().with_retry(RetryConfig { retry_timeout: DAY, ..RetryConfig::default() });
    Ok((build(builder, "2min")?, build(uploads, "2h")?))
}

/// After a break it goes on, for as long as that brings more. The library alone would for three minutes, or ten times.
pub async fn download(store: Store, name: Name) -> Result<BoxStream<'static, object_store::Result<Bytes>>> {
    let found = store.get(&name).await?;
    let file = Arc::new((store, name, found.meta.clone()));
    let next =
        move |(mut pieces, mut offset, mut asked_at): (BoxStream<'static, object_store::Result<Bytes>>, u64, u64)| {
            let file = file.clone();
            async move {
                let (store, name, about) = &*file;
                loop {
                    match pieces.next().await.transpose() {
                        Err(_) if (asked_at + 1..about.size).contains(&offset) => {
                            let (range, if_match) = (Some(GetRange::Offset(offset)), about.e_tag.clone());
                            let rest = store.get_opts(name, GetOptions { range, if_match, ..GetOptions::default() });
                            (pieces, asked_at) = (rest.await?.into_stream(), offset);
                        }
                        piece => {
                            let Some(piece) = piece? else { return Ok(None) };
                            offset += piece.len() as u64;
                            return Ok(Some((piece, (pieces, offset, asked_at))));
                        }
                    }
                }
            }
        };
    Ok(stream::try_unfold((found.into_stream(), 0, 0), next).boxed())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time,
    };

    #[tokio::test]
    async fn an_upload_may_take_many_minutes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let settings = AmazonS3Builder::new().with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
        let settings = settings.with_access_key_id("id").with_secret_access_key("secret");
        let (_, uploads) = open(settings, "vault", "monday").unwrap();
        let upload = tokio::spawn(async move { uploads.put(&"part".into(), "bytes".into()).await });
        let (mut connection, _) = listener.accept().await.unwrap();
        drop(listener);
        let mut request = Vec::new();
        while !request.ends_with(b"bytes") {
            assert_ne!(connection.read_buf(&mut request).await.unwrap(), 0);
        }
        time::pause();
        time::sleep(Duration::from_secs(1200)).await;
        time::resume();
        connection.write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n").await.unwrap();
        upload.await.unwrap().unwrap();
    }
}
