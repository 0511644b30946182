//! Server-side encryption, which is that of the nodes' devices. It holds for all objects or for none, so none stores it.

use crate::{
    call::{Call, Reply, span},
    error::{self, denied, failed},
    store::Store,
};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use oncekv_access::Role;
use oncekv_service::{Request, Response};
use oncekv_types::{Encryption, Span};
use s3s::{S3Response, S3Result, dto::*, s3_error};
use std::collections::BTreeSet;

pub const HEADER: HeaderName = HeaderName::from_static("x-amz-server-side-encryption");
const AES256: &str = ServerSideEncryption::AES256;

impl Store {
    /// For a request that asks for `AES256`.
    pub async fn require_encryption(&self) -> S3Result {
        if self.gate.encryption() == Encryption::Active {
            return Ok(());
        }
        let nodes = match self.service.call(Request::Routes(Span::system())).await.map_err(failed)? {
            Response::Routes { nodes, .. } => nodes,
            other => panic!("a request for routes was answered with {other:?}"),
        };
        let lacking = BTreeSet::from_iter(nodes.into_iter().filter(|it| !it.is_encrypted).map(|it| it.name));
        Err(match Vec::from_iter(lacking).join(", ") {
            none if none.is_empty() => {
                let message =
                    "every node has storage.encrypted, and AES256 is taken once all are up and have confirmed that";
                s3_error!(ServiceUnavailable, "{message}")
            }
            names => {
                s3_error!(NotImplemented, "AES256 needs storage.encrypted on every node, and these lack it: {names}")
            }
        })
    }

    /// It begins a step sooner than `AES256` is taken, so that no node leaves it out for an object that another has taken.
    fn reports_encryption(&self) -> bool {
        self.gate.encryption() >= Encryption::Required
    }

    pub fn report_encryption(&self, answer: &mut HeaderMap) {
        if self.reports_encryption() {
            answer.insert(HEADER, HeaderValue::from_static(AES256));
        }
    }
}

impl Call<'_> {
    pub async fn get_bucket_encryption(&self, input: GetBucketEncryptionInput) -> Reply<GetBucketEncryptionOutput> {
        self.require_bucket(&input.bucket).await?;
        if !self.store.reports_encryption() {
            let code = "ServerSideEncryptionConfigurationNotFoundError";
            return Err(error::custom(StatusCode::NOT_FOUND, code, "some node lacks storage.encrypted"));
        }
        let by_default = ServerSideEncryptionByDefault {
            sse_algorithm: ServerSideEncryption::from_static(AES256),
            kms_master_key_id: None,
        };
        let rule = ServerSideEncryptionRule {
            apply_server_side_encryption_by_default: Some(by_default),
            ..Default::default()
        };
        let configuration = ServerSideEncryptionConfiguration { rules: vec![rule] };
        Ok(S3Response::new(GetBucketEncryptionOutput { server_side_encryption_configuration: Some(configuration) }))
    }

    /// It takes only what is so anyway.
    pub async fn put_bucket_encryption(&self, input: PutBucketEncryptionInput) -> Reply<PutBucketEncryptionOutput> {
        self.require_whole_bucket(&input.bucket).await?;
        let is_aes256 = |it: &ServerSideEncryptionByDefault| {
            it.sse_algorithm.as_str() == AES256 && it.kms_master_key_id.as_deref().is_none_or(str::is_empty)
        };
        match &input.server_side_encryption_configuration.rules[..] {
            [rule] if rule.apply_server_side_encryption_by_default.as_ref().is_some_and(is_aes256) => {}
            _ => return Err(s3_error!(NotImplemented, "a bucket's encryption is one rule, for AES256 with no key")),
        }
        self.store.require_encryption().await?;
        Ok(S3Response::new(PutBucketEncryptionOutput {}))
    }

    /// As on Amazon, that leaves the bucket with the default.
    pub async fn delete_bucket_encryption(
        &self,
        input: DeleteBucketEncryptionInput,
    ) -> Reply<DeleteBucketEncryptionOutput> {
        self.require_whole_bucket(&input.bucket).await?;
        Ok(S3Response::new(DeleteBucketEncryptionOutput {}))
    }

    async fn require_whole_bucket(&self, name: &str) -> S3Result {
        self.grant.require_span(Role::ReadWrite, &span(name, "")).map_err(denied)?;
        self.require_bucket(name).await.map(drop)
    }
}
