//! Keeps web pages away from a cluster that asks for no credentials.
//!
//! A page on another site can make the browser send requests here, and the browser then marks them as such. A page
//! can also have its own name resolve to this address (DNS rebinding). Its requests then look local, except that
//! `Host` carries that name.

use crate::AccessError;
use http::{HeaderMap, header, uri::Authority};
use std::net::{IpAddr, SocketAddr};

pub(crate) fn screen(headers: &HeaderMap, own_names: &[String]) -> Result<(), AccessError> {
    let host = headers.get(header::HOST).map(|host| host.as_bytes());
    if host.is_some_and(|host| !is_own(host, own_names)) {
        return Err(AccessError::UnknownHost);
    }
    let foreign_site = headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin" && site != "none");
    let foreign_origin = headers.get(header::ORIGIN).is_some_and(|origin| {
        let origin = origin.as_bytes();
        let authority = origin.strip_prefix(b"http://").or_else(|| origin.strip_prefix(b"https://"));
        authority.is_none() || authority != host
    });
    if foreign_site || foreign_origin { Err(AccessError::WebPage) } else { Ok(()) }
}

fn is_own(host: &[u8], own_names: &[String]) -> bool {
    // The usual case, which this way takes no allocation.
    if str::from_utf8(host).is_ok_and(|host| host.parse::<SocketAddr>().is_ok()) {
        return true;
    }
    let Ok(authority) = Authority::try_from(host) else { return false };
    let name = authority.host();
    name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || name.eq_ignore_ascii_case("localhost")
        || own_names.iter().any(|own| own.eq_ignore_ascii_case(name))
}
