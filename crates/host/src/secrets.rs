//! Makes a cluster's certificate authority, its nodes' certificates and its first admin key.
//!
//! Only their owner can read the files. A later run adds nodes to the same authority, and only a renewal replaces a file.

use anyhow::{Context, Result, bail, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, ServerName};
use std::{
    fs::{self, DirBuilder, File},
    io::Write,
    net::{Ipv4Addr, Ipv6Addr},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};
use x509_parser::extensions::GeneralName;

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_DAYS: u32 = 3650;
/// Apple's systems refuse a server's certificate that lasts over 825 days, and some clients one of over 398.
const NODE_DAYS: u32 = 395;

/// Returns one new folder for each node, with the `ca.crt`, `node.crt`, `node.key` and `admin.key` to copy there.
///
/// A node is given as the DNS names and IP addresses that it is reached by, with commas between them. The first one
/// names its folder. `admin_token` is used only if `dir` has no admin key yet.
pub fn make_secrets(dir: &Path, nodes: &[String], admin_token: &str) -> Result<Vec<PathBuf>> {
    let nodes: Vec<Vec<&str>> = nodes.iter().map(|names| names.split(',').collect()).collect();
    for names in &nodes {
        // A wildcard covers the buckets under `s3.domain`.
        for name in
            names.iter().enumerate().map(|(at, name)| name.strip_prefix("*.").filter(|_| at > 0).unwrap_or(name))
        {
            ServerName::try_from(name).ok().with_context(|| format!("{name:?} is not a DNS name or IP address"))?;
        }
        let folder = dir.join(names[0]);
        ensure!(!folder.exists(), "{} exists already; remove it to make that node's files anew", folder.display());
    }
    if !dir.join("ca.crt").exists() {
        make_authority(dir, admin_token)?;
    }
    let (authority, admin_key) = (read(dir, "ca.crt")?, read(dir, "admin.key")?);
    let issuer = issuer(dir)?;
    let make_node = |names: &Vec<&str>| {
        let (key, folder) = (KeyPair::generate()?, dir.join(names[0]));
        write(&folder, "node.crt", &issue(names.iter().map(|name| name.to_string()).collect(), &key, &issuer)?)?;
        write(&folder, "node.key", &key.serialize_pem())?;
        write(&folder, "ca.crt", &authority)?;
        write(&folder, "admin.key", &admin_key)?;
        Ok(folder)
    };
    nodes.iter().map(make_node).collect()
}

/// Gives nodes new certificates, for the names and keys that they have, so that each has one file to replace.
/// Returns those files. With no `nodes`, which name their folders in `dir`, it renews all.
pub fn renew_certificates(dir: &Path, nodes: &[String]) -> Result<Vec<PathBuf>> {
    let issuer = issuer(dir)?;
    let mut folders: Vec<_> = nodes.iter().flat_map(|names| names.split(',').next()).map(|it| dir.join(it)).collect();
    if nodes.is_empty() {
        folders = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
        folders.retain(|folder| folder.join("node.crt").exists());
        folders.sort();
        ensure!(!folders.is_empty(), "{} holds no node's folder", dir.display());
    }
    let renew = |folder: &PathBuf| {
        let (names, key) = (names_in(&first_certificate(folder, "node.crt")?)?, key_pair(folder, "node.key")?);
        // A running node may be reading it.
        let (path, mut next) = (folder.join("node.crt"), tempfile::NamedTempFile::new_in(folder)?);
        next.write_all(issue(names, &key, &issuer)?.as_bytes())?;
        next.as_file().sync_all()?;
        next.persist(&path)?;
        anyhow::Ok(path)
    };
    folders.iter().map(|folder| renew(folder).with_context(|| format!("cannot renew {}", folder.display()))).collect()
}

fn issuer(dir: &Path) -> Result<Issuer<'static, KeyPair>> {
    Ok(Issuer::from_ca_cert_der(&first_certificate(dir, "ca.crt")?, key_pair(dir, "ca.key")?)?)
}

fn first_certificate(folder: &Path, name: &str) -> Result<CertificateDer<'static>> {
    let found = oncekv_text::certificates(read(folder, name)?.as_bytes());
    Ok(found.with_context(|| folder.join(name).display().to_string())?.remove(0))
}

fn key_pair(folder: &Path, name: &str) -> Result<KeyPair> {
    let found = oncekv_text::private_key(read(folder, name)?.as_bytes());
    Ok(KeyPair::try_from(&found.with_context(|| folder.join(name).display().to_string())?)?)
}

/// A node's certificate, in PEM.
fn issue(names: Vec<String>, key: &KeyPair, issuer: &Issuer<KeyPair>) -> Result<String> {
    let mut params = params(names.first().context("it has no name")?, &names, NODE_DAYS)?;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    // The default follows from the key, which a renewal keeps, and Firefox refuses a number that it has seen before.
    params.serial_number = Some(rand::random::<[u8; 16]>().to_vec().into());
    Ok(params.signed_by(key, issuer)?.pem())
}

fn names_in(certificate: &CertificateDer) -> Result<Vec<String>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
    let names = certificate.subject_alternative_name()?.context("its certificate names no host")?;
    let text = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Ok(name.into()),
        GeneralName::IPAddress(&[a, b, c, d]) => Ok(Ipv4Addr::new(a, b, c, d).to_string()),
        GeneralName::IPAddress(bytes) => Ok(Ipv6Addr::from(<[u8; 16]>::try_from(bytes)?).to_string()),
        _ => bail!("its certificate has a name that is no host's: {name}"),
    };
    names.value.general_names.iter().map(text).collect()
}

fn make_authority(dir: &Path, admin_token: &str) -> Result<()> {
    let mut params = params("oncekv cluster authority", &[], AUTHORITY_DAYS)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = KeyPair::generate()?;
    write(dir, "ca.key", &key.serialize_pem())?;
    if !dir.join("admin.key").exists() {
        write(dir, "admin.key", &format!("{admin_token}\n"))?;
    }
    write(dir, "ca.crt", &params.self_signed(&key)?.pem())
}

fn params(subject: &str, names: &[String], days: u32) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    // A day early, for machines whose clocks are behind.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = (SystemTime::now() + DAY * days).into();
    Ok(params)
}

fn read(folder: &Path, name: &str) -> Result<String> {
    let path = folder.join(name);
    oncekv_text::read(&path).with_context(|| format!("cannot read {}", path.display()))
}

fn write(folder: &Path, name: &str, text: &str) -> Result<()> {
    let path = folder.join(name);
    let attempt = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        File::options().write(true).create_new(true).mode(0o600).open(&path)?.write_all(text.as_bytes())
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}
