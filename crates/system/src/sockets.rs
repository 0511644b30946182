//! What the kernel knows of a TCP connection.

use std::{io, os::fd::RawFd};

#[allow(unsafe_code, reason = "none of our libraries reads TCP_INFO")]
pub fn tcp_info(socket: RawFd) -> io::Result<libc::tcp_info> {
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct has only integers, and the kernel writes no more than `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        match libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut len) {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
