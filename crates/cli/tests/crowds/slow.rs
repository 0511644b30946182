//! Many idle or slow clients are all served, within a node's memory.

use crate::{
    harness::Cluster,
    http::{Node, kv},
    take_the_machine,
};
use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    thread,
    time::Duration,
};

/// Reads an answer that has no body, and gives its status.
fn status(socket: &TcpStream) -> String {
    let head: Vec<_> = BufReader::new(socket).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    head[0][9..12].into()
}

fn begin_put(port: u16, target: &str, size_bytes: usize) -> TcpStream {
    let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
    let head = format!("PUT {target} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nContent-Length: {size_bytes}\r\n\r\n");
    socket.write_all(head.as_bytes()).unwrap();
    socket
}

#[test]
fn idle_connections_take_little_memory_and_stay_usable() {
    let _machine = take_the_machine();
    let (cluster, value) = (Cluster::start("--nodes 1"), vec![7; 200_000]);
    let put = |number: usize| {
        let mut socket = begin_put(cluster.port, &format!("/v1/kv/{}", number % 100), value.len());
        socket.write_all(&value).unwrap();
        assert_eq!(status(&socket), "200");
        socket
    };
    let sockets: Vec<_> = thread::scope(|scope| {
        let clients: Vec<_> = (0..20).map(|_| scope.spawn(|| (0..250).map(put).collect::<Vec<_>>())).collect();
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    cluster.check_memory(1);

    // What has arrived of the next request is not lost with the buffers.
    for mut socket in sockets {
        socket.write_all(b"HEAD /v1/kv/0 HTTP/1.1\r\n\r\nHEAD /v1/k").unwrap();
        assert_eq!(status(&socket), "200");
        socket.write_all(b"v/absent HTTP/1.1\r\n\r\n").unwrap();
        assert_eq!(status(&socket), "404");
    }
}

#[test]
fn two_hundred_slow_uploads_are_all_stored_through_either_api() {
    let _machine = take_the_machine();
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    node.s3(Node::OPEN, "PUT", "/photos", &[], b"");
    let photo = |phone: usize| -> Vec<u8> { (phone << 20..).take(250_000).flat_map(usize::to_le_bytes).collect() };
    for through_s3 in [false, true] {
        let upload = |phone| {
            let (key, photo) = (format!("photos/{through_s3}/{phone}"), photo(phone));
            let mut socket = match through_s3 {
                false => begin_put(node.port, &kv(&key), photo.len()),
                true => {
                    begin_put(node.s3_port(), &node.presign(Node::OPEN, "PUT", &format!("/{key}"), &[]), photo.len())
                }
            };
            // Or the kernel would take the whole photo off the phone's hands.
            rustix::net::sockopt::set_socket_send_buffer_size(&socket, 32 << 10).unwrap();
            for piece in photo.chunks(25_000) {
                thread::sleep(Duration::from_millis(100));
                socket.write_all(piece).unwrap();
            }
            assert_eq!(status(&socket), "200");
            assert!(node.get(&kv(&key)).body == photo);
        };
        thread::scope(|scope| (0..200).for_each(|phone| _ = scope.spawn(move || upload(phone))));
        cluster.run("rm -r photos/").text();
    }
    cluster.check_memory(1);
}
