//! Reads the files that people save: settings, tokens, certificates and keys.
//!
//! A file gives what a clean one would, whatever byte order mark, line ends or comments it has. Or else it is refused
//! with the cause. No part of it is ever passed over, and no error quotes it.

use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::{fs, io, path::Path};

pub const MIN_SECRET_BYTES: usize = 32;

fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

/// A file of UTF-8, or of UTF-16 with its mark.
pub fn read(path: &Path) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&fs::read(path)?) {
        (text, _, false) => Ok(text.into_owned()),
        (_, _, true) => Err(invalid("it is not UTF-8 text; save it as that")),
    }
}

/// For an error that quotes a setting, in which someone may have pasted a token. It leaves out each word that is long enough to be a secret.
pub fn without_secrets(text: impl std::fmt::Display) -> String {
    let text = text.to_string();
    let secrets = text.split(|it: char| !it.is_ascii_alphanumeric()).filter(|word| word.len() >= MIN_SECRET_BYTES);
    secrets.fold(text.clone(), |text, secret| text.replacen(secret, "<secret>", 1))
}

fn sections(pem: &[u8]) -> io::Result<Vec<pem::Pem>> {
    // A comment may be in any encoding.
    let (text, ..) = encoding_rs::UTF_8.decode(pem);
    // The library takes all before an empty line for headers.
    let text = Vec::from_iter(text.split(['\r', '\n']).map(str::trim).filter(|line| !line.is_empty())).join("\n");
    let damaged = || invalid("a PEM section in it is damaged, cut short, or encrypted");
    let sections = pem::parse_many(&text).map_err(|_| damaged())?;
    match ["-BEGIN ", "-END "].iter().all(|line| text.matches(line).count() == sections.len()) {
        true => Ok(sections),
        false => Err(damaged()),
    }
}

/// All that a PEM file has, and at least one.
pub fn certificates(pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    let found = sections(pem)?.into_iter().filter(|section| section.tag().ends_with("CERTIFICATE"));
    let found = found.map(|section| match section.tag() {
        "CERTIFICATE" => Ok(section.into_contents().into()),
        other => Err(invalid(format!("it has a {other}; convert that with `openssl x509`"))),
    });
    let found: Vec<_> = found.collect::<io::Result<_>>()?;
    if found.is_empty() { Err(invalid("it holds no PEM certificate")) } else { Ok(found) }
}

/// The first that a PEM file has.
pub fn private_key(pem: &[u8]) -> io::Result<PrivateKeyDer<'static>> {
    let found = sections(pem)?.into_iter().find(|section| section.tag().ends_with("PRIVATE KEY"));
    let found = found.ok_or_else(|| invalid("it holds no PEM private key"))?;
    if found.tag().starts_with("ENCRYPTED") {
        return Err(invalid("its key has a passphrase; remove that with `openssl pkey`"));
    }
    found.into_contents().try_into().map_err(invalid)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: &str = "-----BEGIN CERTIFICATE-----\nAAEC\nAwQF\n-----END CERTIFICATE-----\n";
    const TWO: &str = "-----BEGIN CERTIFICATE-----\nBgcI\n-----END CERTIFICATE-----\n";

    #[test]
    fn two_certificates_are_found_however_the_file_was_saved() {
        let both = format!("{ONE}{TWO}");
        let variants = [
            format!("\u{feff}{ONE}\u{feff}{TWO}").into_bytes(),
            format!("{}{}", ONE.trim(), TWO.trim()).into(),
            both.replace('\n', "\r\n").into(),
            both.replace('\n', "\r").into(),
            both.replace('\n', " \n\n  ").into(),
            format!("\u{feff}{both}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            [b"subject=Caf\xe9\n", both.as_bytes()].concat(),
        ];
        for pem in variants {
            let found = certificates(&pem).unwrap();
            assert_eq!(found, [vec![0, 1, 2, 3, 4, 5].into(), vec![6, 7, 8].into()], "{}", pem.escape_ascii());
        }
    }

    #[test]
    fn a_file_with_a_certificate_that_cannot_be_read_is_refused() {
        let cases = [
            (format!("{ONE}{}", &TWO[..32]), "cut short"),
            (format!("{}{TWO}", &ONE[..32]), "cut short"),
            (format!("{}{TWO}", &ONE[1..]), "cut short"),
            (format!("{ONE}{}", TWO.replace("Bg", "B?")), "damaged"),
            (format!("{ONE}{}", TWO.replace("CERT", "TRUSTED CERT")), "openssl x509"),
            ("nothing".into(), "no PEM certificate"),
        ];
        for (pem, cause) in cases {
            let refusal = certificates(pem.as_bytes()).unwrap_err().to_string();
            assert!(refusal.contains(cause), "{pem}: {refusal}");
        }
    }
}
