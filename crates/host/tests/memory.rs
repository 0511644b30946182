//! A running node notices that its process is short of memory. It has a process to itself, since it fills that.

use oncekv_host::{Config, init, start};
use std::{hint::black_box, net::TcpListener, ptr::null_mut, time::Duration};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

#[allow(unsafe_code, reason = "jemalloc has only this way to show a setting")]
fn keeps_free_pages() -> bool {
    let (name, mut ms, mut len) = (c"arena.0.dirty_decay_ms", 0isize, size_of::<isize>());
    // SAFETY: The setting is an `ssize_t`, and the pointers outlive the call.
    let error = unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), (&raw mut ms).cast(), &raw mut len, null_mut(), 0) };
    assert_eq!(error, 0);
    ms != 0
}

async fn until(what: &str, holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), waiting).await.expect(what);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_short_of_memory_keeps_no_free_pages_and_tells_its_front_ends() {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut config = Config::new("n1", "test", folder.path().join("n1"));
    config.peer.listen = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    config.founders = vec![config.peer_address()];
    config.set("storage.capacity=512MiB").unwrap();
    init(&config).unwrap();
    let host = start(&config).await.unwrap();
    let is_short = host.memory_is_short();
    assert!(keeps_free_pages() && !*is_short.borrow());

    let ballast = black_box(vec![1u8; 470 << 20]);
    until("it gives way", || !keeps_free_pages() && *is_short.borrow()).await;
    drop(ballast);
    host.stop().await;
    until("the allocator is as it was", keeps_free_pages).await;
}
