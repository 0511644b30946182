//! Makes a cluster's certificate authority, its nodes' certificates and its first admin key.
//!
//! Only their owner can read the files, and none is ever overwritten: a later run adds nodes to the same authority.

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::ServerName;
use std::{
    fs::{self, DirBuilder, File},
    io::Write,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

const DAY: Duration = Duration::from_secs(24 * 3600);
const VALID_DAYS: u32 = 3650;

/// Returns one new folder for each node, with the `ca.crt`, `node.crt`, `node.key` and `admin.key` to copy there.
///
/// A node is given as the DNS names and IP addresses that it is reached by, with commas between them. The first one
/// names its folder. `admin_token` is used only if `dir` has no admin key yet.
pub fn make_secrets(dir: &Path, nodes: &[String], admin_token: &str) -> Result<Vec<PathBuf>> {
    let nodes: Vec<Vec<&str>> = nodes.iter().map(|names| names.split(',').collect()).collect();
    for names in &nodes {
        for name in names {
            ServerName::try_from(*name).ok().with_context(|| format!("{name:?} is not a DNS name or IP address"))?;
        }
        let folder = dir.join(names[0]);
        ensure!(!folder.exists(), "{} exists already; remove it to make that node's files anew", folder.display());
    }
    if !dir.join("ca.crt").exists() {
        make_authority(dir, admin_token)?;
    }
    let (authority, admin_key) = (read(dir, "ca.crt")?, read(dir, "admin.key")?);
    let issuer = Issuer::from_ca_cert_pem(&authority, KeyPair::from_pem(&read(dir, "ca.key")?)?)?;
    let make_node = |names: &Vec<&str>| {
        let mut params = params(names[0], names)?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let folder = dir.join(names[0]);
        write(&folder, "node.crt", &params.signed_by(&key, &issuer)?.pem())?;
        write(&folder, "node.key", &key.serialize_pem())?;
        write(&folder, "ca.crt", &authority)?;
        write(&folder, "admin.key", &admin_key)?;
        Ok(folder)
    };
    nodes.iter().map(make_node).collect()
}

fn make_authority(dir: &Path, admin_token: &str) -> Result<()> {
    let mut params = params("oncekv cluster authority", &[])?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = KeyPair::generate()?;
    write(dir, "ca.key", &key.serialize_pem())?;
    write(dir, "admin.key", &format!("{admin_token}\n"))?;
    write(dir, "ca.crt", &params.self_signed(&key)?.pem())
}

fn params(subject: &str, names: &[&str]) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names.iter().map(|name| name.to_string()).collect::<Vec<_>>())?;
    params.distinguished_name.push(DnType::CommonName, subject);
    // A day early, for machines whose clocks are behind.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = (SystemTime::now() + DAY * VALID_DAYS).into();
    Ok(params)
}

fn read(folder: &Path, name: &str) -> Result<String> {
    let path = folder.join(name);
    fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
}

fn write(folder: &Path, name: &str, text: &str) -> Result<()> {
    let path = folder.join(name);
    let attempt = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        File::options().write(true).create_new(true).mode(0o600).open(&path)?.write_all(text.as_bytes())
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}
