//! Attempts are dated by the cluster's clock, against a node that refuses old dates as a real one does.

use bytes::Bytes;
use futures_util::stream;
use http::{Request, Response};
use http_body_util::Full;
use oncekv_client::Client;
use oncekv_gate::{Gate, Limits, Upload};
use std::{
    sync::{Arc, Mutex, OnceLock},
    time::{Duration, Instant, SystemTime},
};
use tokio::net::TcpListener;

fn named() -> http::response::Builder {
    Response::builder().header("oncekv-cluster", "ours")
}

/// Gives a client of a node whose clock is that far ahead, and the status of each write.
async fn start(ahead: Duration, has_routes: bool) -> (Client, Arc<Mutex<Vec<u16>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::builder(&format!("http://{}", listener.local_addr().unwrap())).build().unwrap();
    let statuses = Arc::new(Mutex::new(Vec::new()));
    let seen = statuses.clone();
    let respond = move |request: Request<Upload>| {
        let now = SystemTime::now() + ahead;
        let timed = named().header("oncekv-now", httpdate::fmt_http_date(now));
        let date = request.headers().get("date").map(|it| httpdate::parse_http_date(it.to_str().unwrap()).unwrap());
        let head = match date {
            _ if request.method().is_safe() && has_routes => timed,
            _ if request.method().is_safe() => named(),
            Some(date) if date + Duration::from_secs(300) < now => timed.status(400),
            Some(_) => named().header("etag", "\"v1\""),
            None => named().status(428),
        };
        let response = head.body(Full::new(Bytes::from(r#"{"routes":[]}"#))).unwrap();
        seen.lock().unwrap().extend((!request.method().is_safe()).then(|| response.status().as_u16()));
        std::future::ready(response)
    };
    Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()).listen(listener, None, respond);
    (client, statuses)
}

#[tokio::test]
async fn a_write_has_a_date_and_a_slow_clock_costs_it_one_attempt() {
    for (ahead_s, wanted) in [(0, &[200, 200][..]), (3600, &[400, 200, 200])] {
        let (client, statuses) = start(Duration::from_secs(ahead_s), false).await;
        client.put("a", "text").exactly_once().await.unwrap();
        client.delete("a").exactly_once().await.unwrap();
        assert_eq!(*statuses.lock().unwrap(), wanted);
    }
}

#[tokio::test]
async fn a_stream_is_not_refused_for_a_slow_clock() {
    let (client, statuses) = start(Duration::from_secs(3600), true).await;
    client.put_stream("a", Some(4), || Ok(stream::iter([Ok(Bytes::from("text"))]))).exactly_once().await.unwrap();
    assert_eq!(*statuses.lock().unwrap(), [200]);
}

#[tokio::test]
async fn a_retry_has_the_date_of_the_attempt_that_may_have_been_applied() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::builder(&format!("http://{}", listener.local_addr().unwrap())).build().unwrap();
    let (sender, dates) = std::sync::mpsc::channel();
    let first = Arc::new(OnceLock::new());
    let respond = move |request: Request<Upload>| {
        let date = request.headers().get("date").map(|it| httpdate::parse_http_date(it.to_str().unwrap()).unwrap());
        date.into_iter().for_each(|date| sender.send(date).unwrap());
        let is_in_doubt = date.is_some() && first.get_or_init(Instant::now).elapsed() < Duration::from_secs(3);
        let head = named().status(if is_in_doubt { 504 } else { 200 }).header("etag", "\"v1\"");
        std::future::ready(head.body(Full::new(Bytes::from(r#"{"routes":[]}"#))).unwrap())
    };
    Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()).listen(listener, None, respond);
    client.put("a", "text").exactly_once().await.unwrap();
    let dates = Vec::from_iter(dates.try_iter());
    assert!(dates.len() > 1 && dates.iter().all(|&date| date <= dates[0] + Duration::from_secs(1)), "{dates:?}");
}
