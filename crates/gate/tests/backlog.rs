//! A request that has waited in the kernel for long is never run. This lowers the process's limits, so it runs alone.

use http_body_util::Full;
use oncekv_gate::{Gate, Limits};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{io::Write, net::SocketAddr, time::Duration};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    time,
};

/// Whether a request is answered that arrives just as the process runs out of file handles.
async fn is_answered(address: SocketAddr, shortage: Duration) -> bool {
    let mut client = std::net::TcpStream::connect(address).unwrap();
    client.write_all(b"DELETE / HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
    client.set_nonblocking(true).unwrap();
    let (mut client, limit) = (TcpStream::from_std(client).unwrap(), getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: Some(1), ..limit }).unwrap();
    time::pause();
    time::sleep(shortage).await;
    time::resume();
    setrlimit(Resource::Nofile, limit).unwrap();
    client.read_u8().await.is_ok()
}

#[tokio::test]
async fn a_request_that_waited_for_a_file_handle_is_run_soon_or_never() {
    let (listener, limit) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), getrlimit(Resource::Nofile));
    let address = listener.local_addr().unwrap();
    let gate = Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into());
    gate.listen(listener, None, async |_| http::Response::new(Full::new(&b""[..])));
    for (seconds, expected) in [(2, true), (20, false), (0, true), (2, true)] {
        assert_eq!(is_answered(address, Duration::from_secs(seconds)).await, expected, "after {seconds} s");
    }

    // Connections don't cause such a shortage, however many the limits allow.
    setrlimit(Resource::Nofile, Rlimit { current: Some(200), ..limit }).unwrap();
    let gate = Gate::new(Limits { connections: 16_384, ..Limits::default() }, env!("CARGO_TARGET_TMPDIR").into());
    setrlimit(Resource::Nofile, limit).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    gate.listen(listener, None, async |_| http::Response::new(Full::new(&b""[..])));
    let mut crowd = Vec::new();
    for _ in 0..150 {
        crowd.push(TcpStream::connect(address).await.unwrap());
    }
    assert!(is_answered(address, Duration::ZERO).await && gate.open_connections() <= 100);

    // Nor do those that wait for a seat.
    setrlimit(Resource::Nofile, Rlimit { current: Some(200), ..limit }).unwrap();
    let gate = Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into());
    setrlimit(Resource::Nofile, limit).unwrap();
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(1024).unwrap();
    let address = listener.local_addr().unwrap();
    let clients = [(); 600].map(|()| {
        let mut client = std::net::TcpStream::connect(address).unwrap();
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        client
    });
    let open_files = || std::fs::read_dir("/proc/self/fd").unwrap().count();
    let before = open_files();
    gate.listen(listener, None, |_| std::future::pending::<http::Response<Full<&[u8]>>>());
    time::sleep(Duration::from_millis(300)).await;
    assert!(open_files().saturating_sub(before) <= 120);

    // The last of them does not wait for all the others to wait in turn, though none of them leaves.
    let refusals = async {
        for client in clients.iter().skip(gate.open_connections()) {
            client.set_nonblocking(true).unwrap();
            let mut answer = [0; 12];
            TcpStream::from_std(client.try_clone().unwrap()).unwrap().read_exact(&mut answer).await.unwrap();
            assert_eq!(&answer, b"HTTP/1.1 429");
        }
    };
    time::timeout(Duration::from_secs(15), refusals).await.unwrap();
}
