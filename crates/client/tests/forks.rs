//! A forked process has a copy of its parent's generator. This test has a process of its own, so no other holds a lock.

#![allow(unsafe_code, reason = "the standard library has no fork")]

use oncekv_client::Client;
use std::{
    collections::HashSet,
    io::{BufRead, BufReader},
    net::TcpListener,
    time::Duration,
};

unsafe extern "C" {
    fn fork() -> i32;
    safe fn _exit(status: i32) -> !;
}

#[test]
fn forked_processes_share_no_idempotency_key() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let _seeds_the_generator: u64 = rand::random();
    for _ in 0..2 {
        // SAFETY: the only other thread waits for this one, and the child never returns.
        if unsafe { fork() } == 0 {
            let client = Client::builder(&url).timeout(Duration::ZERO).build().unwrap();
            let (put, deletion) = (client.put("k", "").if_absent(), client.delete_prefix("p"));
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            let _nobody_answers = runtime.block_on(async { tokio::join!(put, deletion) });
            _exit(0);
        }
    }
    let key = |connection| {
        let mut head = BufReader::new(connection).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        head.find(|line| line.starts_with("idempotency-key"))
    };
    let keys: HashSet<_> = listener.incoming().flatten().filter_map(key).take(4).collect();
    assert_eq!(keys.len(), 4, "{keys:?}");
}
