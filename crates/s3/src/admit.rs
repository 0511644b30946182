//! Finds out who signed a request, and refuses what we don't support, before any of its body is read.

use crate::{
    error::{denied, failed},
    screen::{self, MAX_XML_BYTES},
    store::Store,
    support,
};
use oncekv_access::{Access, Role};
use s3s::{
    S3Request, S3Result,
    access::{S3Access, S3AccessContext},
    auth::{S3Auth, SecretKey},
    dto::GetObjectInput,
    s3_error,
};
use std::sync::Arc;

#[derive(Clone)]
pub struct Admission {
    pub access: Access,
    pub store: Arc<Store>,
}

#[async_trait::async_trait]
impl S3Auth for Admission {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        let (secret, _) = self.access.look_up(id).await.map_err(denied)?;
        Ok(secret.expose().into())
    }
}

#[async_trait::async_trait]
impl S3Access for Admission {
    /// Leaves the signer's `Grant` among the request's extensions.
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result {
        let signer = request.credentials().ok_or_else(|| s3_error!(AccessDenied, "every request must be signed"))?;
        let (_, grant) = self.access.look_up(&signer.access_key).await.map_err(denied)?;
        let operation = request.s3_op().name();
        support::check(operation, request.method(), request.uri(), request.headers())?;

        // The library reads these bodies by itself, so they are charged here: as bytes, parsed, and in the answer.
        if matches!(operation, "CreateBucket" | "DeleteObjects" | "CompleteMultipartUpload") {
            grant.require(Role::ReadWrite).map_err(denied)?;
            let declared = screen::text(request.headers(), "content-length").and_then(|bytes| bytes.parse().ok());
            let xml_bytes = declared.unwrap_or(MAX_XML_BYTES);
            if xml_bytes > MAX_XML_BYTES {
                return Err(s3_error!(MaxMessageLengthExceeded, "an XML body may have at most {MAX_XML_BYTES} bytes"));
            }
            let lease = self.store.gate.reserve(4 * xml_bytes).await.map_err(failed)?;
            request.extensions_mut().insert(Arc::new(lease));
        }
        request.extensions_mut().insert(grant);
        Ok(())
    }

    /// The library would refuse a file name that is not ASCII. We set the header from the query ourselves.
    async fn get_object(&self, request: &mut S3Request<GetObjectInput>) -> S3Result {
        request.input.response_content_disposition = None;
        Ok(())
    }
}
