//! The signature of a form, in version 4 or 2. Both sign the text of its policy, which says when it expires.

use super::{SESSION_TOKEN, v2, v4};
use crate::error::denied;
use oncekv_access::{Access, Grant};
use s3s::{S3Result, s3_error};

/// `field` gives the one with that name in lower case.
pub async fn check<'a>(access: &Access, field: impl Fn(&str) -> Option<&'a str>) -> S3Result<Grant> {
    let policy = field("policy").ok_or_else(|| s3_error!(AccessDenied, "a form needs a signed policy"))?;
    let needed = |name| field(name).ok_or_else(|| s3_error!(InvalidArgument, "a form needs the field `{name}`"));
    let (is_signed, grant) = if field("awsaccesskeyid").is_some() {
        let (key_id, signature) = (needed("awsaccesskeyid")?, needed("signature")?);
        let (secret, grant) = access.look_up_signer(key_id, field(SESSION_TOKEN)).await.map_err(denied)?;
        (v2::signs(&secret, policy, signature), grant)
    } else {
        let (signature, credential) = (needed("x-amz-signature")?, needed("x-amz-credential")?);
        let is_v4 = needed("x-amz-algorithm")? == v4::ALGORITHM;
        let credential = v4::split_credential(credential, needed("x-amz-date")?).filter(|_| is_v4);
        let (key_id, scope) = credential.ok_or_else(|| {
            s3_error!(InvalidArgument, "a form needs {}, and a credential for S3 on its date", v4::ALGORITHM)
        })?;
        let (secret, grant) = access.look_up_signer(key_id, field(SESSION_TOKEN)).await.map_err(denied)?;
        (v4::signs(&v4::signing_key(secret.expose(), scope), policy, signature), grant)
    };
    is_signed.then_some(grant).ok_or_else(|| s3_error!(SignatureDoesNotMatch, "the form's policy is wrongly signed"))
}
