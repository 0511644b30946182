//! Sizes and addresses, as people write them.

use bytesize::ByteSize;
use minicbor::{CborLen, Decode, Encode};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize, Serializer};
use std::{
    fmt,
    net::{IpAddr, SocketAddr},
    str::FromStr,
};

/// Bytes, written as a number or as in `4GiB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(from = "ByteSize")]
pub struct Size(pub u64);

impl From<ByteSize> for Size {
    fn from(size: ByteSize) -> Self {
        Self(size.0)
    }
}

/// Exact, where `ByteSize` would round.
impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let units = [(40, "TiB"), (30, "GiB"), (20, "MiB"), (10, "KiB")];
        let fitting = units.into_iter().find(|(shift, _)| self.0 != 0 && self.0.trailing_zeros() >= *shift);
        let (shift, unit) = fitting.unwrap_or((0, "B"));
        write!(f, "{}{unit}", self.0 >> shift)
    }
}

impl Serialize for Size {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// `HOST:PORT`, where the host is a DNS name, an IPv4 address, or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    #[n(0)]
    host: String,
    #[n(1)]
    port: u16,
}

impl Address {
    /// Without brackets.
    pub fn host(&self) -> &str {
        &self.host
    }

    pub(crate) fn with_port(self, port: u16) -> Self {
        Self { port, ..self }
    }

    pub(crate) fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    /// False for `0.0.0.0` and for port 0, which mean something only to a listener.
    pub(crate) fn can_be_dialled(&self) -> bool {
        self.port != 0 && !self.host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified())
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_string(), port: address.port() }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("expected HOST:PORT, such as \"kv1.example.com:9400\", found {0:?}")]
pub struct BadAddress(String);

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let named = || {
            let (host, port) = text.split_once(':')?;
            ServerName::try_from(host).ok()?;
            Some(Self { host: host.to_ascii_lowercase(), port: port.parse().ok()? })
        };
        text.parse::<SocketAddr>().ok().map(Self::from).or_else(named).ok_or_else(|| BadAddress(text.into()))
    }
}

impl TryFrom<String> for Address {
    type Error = BadAddress;

    fn try_from(text: String) -> Result<Self, BadAddress> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.host.parse() {
            Ok(ip) => SocketAddr::new(ip, self.port).fmt(f),
            Err(_) => write!(f, "{}:{}", self.host, self.port),
        }
    }
}
