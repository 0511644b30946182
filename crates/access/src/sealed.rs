//! Access keys in a backup. They are encrypted under the cluster's first admin key, which no backup holds.
//!
//! The text is Base64 of a salt, and then the records' JSON under AES-256-GCM. The cipher's key comes from the salt and
//! the admin key's secret by HKDF-SHA256. The salt is an HMAC of the JSON, so no key encrypts two texts, and a backup
//! that begins again can tell that the records are the same.

use crate::Secret;
use base64::{Engine, engine::general_purpose::STANDARD};
use ring::{
    aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce},
    hkdf::{HKDF_SHA256, Salt},
    hmac::{self, HMAC_SHA256},
};

const SALT_BYTES: usize = 32;
const PURPOSE: &[u8] = b"oncekv access keys in a backup";
const SALT_PURPOSE: &[u8] = b"oncekv salt of access keys in a backup";

fn cipher(secret: &Secret, salt: &[u8]) -> (LessSafeKey, Nonce) {
    let material = Salt::new(HKDF_SHA256, salt).extract(secret.expose().as_bytes());
    let key = material.expand(&[PURPOSE], &AES_256_GCM).expect("the key is short enough");
    (LessSafeKey::new(key.into()), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}

pub fn seal(secret: &Secret, mut plain: Vec<u8>) -> String {
    let material = Salt::new(HKDF_SHA256, SALT_PURPOSE).extract(secret.expose().as_bytes());
    let salt_key = material.expand(&[], HMAC_SHA256).expect("the key is short enough");
    let salt = hmac::sign(&salt_key.into(), &plain);
    let (key, nonce) = cipher(secret, salt.as_ref());
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut plain).expect("the table is short enough");
    STANDARD.encode([salt.as_ref(), &plain].concat())
}

/// `None` if it is damaged, or was sealed with another secret.
pub fn open(secret: &Secret, sealed: &str) -> Option<Vec<u8>> {
    let mut bytes = STANDARD.decode(sealed).ok()?;
    let (salt, encrypted) = bytes.split_at_mut_checked(SALT_BYTES)?;
    let (key, nonce) = cipher(secret, salt);
    Some(key.open_in_place(nonce, Aad::empty(), encrypted).ok()?.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Credentials;

    #[test]
    fn only_the_same_records_under_the_same_secret_share_a_salt() {
        let [ours, other] = [(); 2].map(|()| Credentials::generate().secret);
        let sealed = seal(&ours, b"records".into());
        assert_eq!(sealed, seal(&ours, b"records".into()));
        assert_eq!([&ours, &other].map(|secret| open(secret, &sealed)), [Some(b"records".into()), None]);
        for different in [seal(&ours, b"recordz".into()), seal(&other, b"records".into())] {
            assert_ne!(different[..SALT_BYTES], sealed[..SALT_BYTES]);
        }
    }
}
