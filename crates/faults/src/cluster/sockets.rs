//! Finds out which process a local TCP connection comes from.
//!
//! It asks the kernel about that one socket (`sock_diag(7)`). Reading `/proc/net/tcp` takes as long as the machine has
//! sockets: on a busy one, longer than a node waits for its peer's greeting.

use procfs::process::{FDTarget, Process};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink::SOCK_DIAG};
use std::net::{SocketAddr, TcpStream};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: usize = 72;
/// An `nlmsghdr` and an `inet_diag_msg`, which ends with the inode.
const ANSWER_BYTES: usize = 88;

/// The inode of the socket at the other end. `None` if that has been closed.
pub fn far_end(stream: &TcpStream) -> Option<u64> {
    let (SocketAddr::V4(from), SocketAddr::V4(to)) = (stream.peer_addr().ok()?, stream.local_addr().ok()?) else {
        panic!("the proxies listen on IPv4");
    };
    let mut request = Vec::new();
    request.extend((REQUEST_BYTES as u32).to_ne_bytes());
    request.extend([SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0, 0, 0].map(u16::to_ne_bytes).as_flattened());
    // In any state.
    request.extend([AF_INET, IPPROTO_TCP, 0, 0, 0xff, 0xff, 0xff, 0xff]);
    request.extend([from.port(), to.port()].map(u16::to_be_bytes).as_flattened());
    request.extend([from, to].map(|end| [end.ip().octets(), [0; 4], [0; 4], [0; 4]]).as_flattened().as_flattened());
    // On any interface, with no cookie.
    request.extend([0, u32::MAX, u32::MAX].map(u32::to_ne_bytes).as_flattened());

    let mut answer = [0; ANSWER_BYTES];
    net::socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, Some(SOCK_DIAG))
        .and_then(|kernel| {
            net::send(&kernel, &request, SendFlags::empty())?;
            net::recv(&kernel, &mut answer, RecvFlags::empty())
        })
        .expect("the kernel has sock_diag");
    let inode = u32::from_ne_bytes(*answer.last_chunk()?);
    (answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() && inode != 0).then_some(inode.into())
}

pub fn is_held_by(pid: u32, socket: u64) -> bool {
    let files = Process::new(pid as i32).and_then(|process| process.fd());
    files.into_iter().flatten().flatten().any(|file| matches!(file.target, FDTarget::Socket(it) if it == socket))
}
