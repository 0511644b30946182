//! What the client concludes from an attempt, against nodes that a test writes.

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{Request, Response};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use oncekv_client::{Client, Error, MAX_VALUE_BYTES, Method};
use oncekv_gate::{Gate, Limits, Upload};
use serde_json::json;
use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    net::TcpListener,
    time::{advance, pause, resume, sleep},
};

type Reply = Response<Full<Bytes>>;

fn gate() -> Arc<Gate> {
    // Some tests skip time.
    Gate::new(Limits { idle: Duration::from_secs(86_400), ..Limits::default() }, env!("CARGO_TARGET_TMPDIR").into())
}

async fn socket() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

fn named<B>(mut reply: Response<B>) -> Response<B> {
    reply.headers_mut().insert("oncekv-cluster", "ours".try_into().unwrap());
    reply
}

/// `answer` gets all requests but those for routes, and probes.
fn serve<F>(
    listener: TcpListener,
    routes: serde_json::Value,
    answer: impl Fn(Request<Upload>) -> F + Clone + Send + Sync + 'static,
) where
    F: Future<Output = Reply> + Send + 'static,
{
    gate().listen(listener, None, move |request| {
        let (routes, answer) = (routes.clone(), answer.clone());
        async move {
            match request.uri().path() {
                "/v1/routes" | "/healthz" => named(Response::new(routes.to_string().into())),
                _ => answer(request).await,
            }
        }
    });
}

async fn client_of<F>(answer: impl Fn(Request<Upload>) -> F + Clone + Send + Sync + 'static) -> Client
where
    F: Future<Output = Reply> + Send + 'static,
{
    let (listener, url) = socket().await;
    serve(listener, json!({ "routes": [] }), answer);
    Client::builder(&url).build().unwrap()
}

fn stored() -> Reply {
    named(Response::builder().header("etag", "\"v1\"").body(Full::default()).unwrap())
}

fn failure(status: u16, code: &str) -> Reply {
    named(nameless_failure(status, code))
}

fn nameless_failure(status: u16, code: &str) -> Reply {
    Response::builder().status(status).body(json!({ "error": code, "message": code }).to_string().into()).unwrap()
}

/// It gives these answers in turn, and then stores all.
async fn scripted(replies: Vec<Reply>) -> Client {
    let replies = Arc::new(Mutex::new(replies.into_iter()));
    client_of(move |_| std::future::ready(replies.lock().unwrap().next().unwrap_or_else(stored))).await
}

/// Lets that much time pass for the timers, a second at a time.
async fn skip(seconds: u64) {
    pause();
    for _ in 0..seconds {
        advance(Duration::from_secs(1)).await;
    }
    resume();
}

#[tokio::test]
async fn a_server_that_names_no_cluster_gets_no_write_though_a_route_leads_to_it() {
    let ((ours, our_url), (theirs, their_url)) = (socket().await, socket().await);
    let routes = json!({ "cluster": "ours", "routes": [{ "start": "", "leader": their_url, "replicas": [] }] });
    gate().listen(theirs, None, async |request| match request.method().is_safe() {
        true => Response::new("{}".into()),
        false => nameless_failure(403, "it reached the other server"),
    });
    gate().listen(ours, None, move |request| {
        let reply =
            if request.uri().path() == "/v1/routes" { Response::new(routes.to_string().into()) } else { stored() };
        std::future::ready(named(reply))
    });
    let client = Client::builder(&our_url).build().unwrap();
    client.load_routes("").await.unwrap();
    assert_eq!(client.put("k", "").await.unwrap(), "v1");
}

#[tokio::test]
async fn a_stream_is_stored_only_if_it_ends_well_at_its_size() {
    let whole = Arc::new(AtomicUsize::new(0));
    let counter = whole.clone();
    let client = client_of(move |request| {
        let whole = counter.clone();
        async move {
            let is_whole = request.into_body().collect().await.is_ok();
            whole.fetch_add(is_whole.into(), Relaxed);
            if is_whole { stored() } else { failure(400, "bad_body") }
        }
    })
    .await;
    let put = |size: usize, given: usize, fails: bool| {
        let open = move || {
            let ending = fails.then(|| Err(io::Error::other("its checksum is wrong")));
            Ok(stream::iter([Ok(vec![0; given].into()), Ok(Bytes::new())].into_iter().chain(ending)))
        };
        client.put_stream("k", Some(size as u64), open).exactly_once()
    };
    for size in [0, 1000, 2 << 20] {
        for (given, fails) in [(size, true), (size + 1, false), (size / 2, size == 0)] {
            let answer = put(size, given, fails).await;
            assert!(matches!(answer, Err(Error::Invalid(_))), "{given} of {size}: {answer:?}");
        }
        put(size, size, false).await.unwrap();
    }
    assert_eq!(whole.load(Relaxed), 3);
}

#[tokio::test]
async fn a_broken_download_never_ends_well() {
    let (listener, url) = socket().await;
    gate().listen(listener, None, async |_| {
        let broken = stream::once(async {
            sleep(Duration::from_millis(50)).await;
            Err(io::Error::other("cut"))
        });
        let body = stream::iter([Ok(Frame::data(Bytes::from("start")))]).chain(broken).boxed();
        let head = Response::builder().header("content-length", MAX_VALUE_BYTES + 1).header("etag", "v1");
        let head = head.header("content-type", "a/b").header("last-modified", "Thu, 01 Jan 1970 00:00:00 GMT");
        named(head.body(StreamBody::new(body)).unwrap())
    });
    let mut download = Client::builder(&url).build().unwrap().download("k").await.unwrap().unwrap();
    for _ in 0..5 {
        assert!(!matches!(download.next_bytes().await, Ok(None)));
    }
}

#[tokio::test]
async fn a_gateways_failure_promises_nothing() {
    for status in [400, 403, 408, 413, 429, 503, 507] {
        let answer = scripted(vec![nameless_failure(status, "unavailable")]).await.put("k", "").await;
        assert!(matches!(answer, Err(Error::OutcomeUnknown(_))), "{answer:?}");
    }
}

#[tokio::test]
async fn after_a_doubt_only_a_verdict_from_the_log_is_a_refusal() {
    let after_doubt = async |status, code| scripted(vec![failure(504, "outcome_unknown"), failure(status, code)]).await;
    for (status, code) in
        [(404, "no route"), (409, "conflict"), (412, "a gateway's"), (422, "idempotency_mismatch"), (302, "")]
    {
        let answer = after_doubt(status, code).await.append("k", b"more").await;
        assert!(matches!(answer, Err(Error::OutcomeUnknown(_))), "{answer:?}");
    }
    let answer = after_doubt(404, "not_found").await.append("k", b"more").await;
    assert!(matches!(answer, Err(Error::Refused { status: 404, .. })), "{answer:?}");
    assert_eq!(after_doubt(408, "bad_body").await.append("k", b"more").await.unwrap(), "v1");
    let revoked = after_doubt(404, "not_found").await.call_json::<()>(Method::DELETE, "/v1/keys/a", None::<&()>).await;
    assert!(matches!(revoked, Err(Error::OutcomeUnknown(_))), "{revoked:?}");
}

#[tokio::test]
async fn an_unknown_outcome_quotes_a_later_refusal_s_cause_and_not_its_advice() {
    let body = json!({ "error": "no_space", "message": oncekv_types::Error::NoSpace.to_string() }).to_string();
    let client = scripted(vec![failure(504, "outcome_unknown"), failure(507, "").map(|_| body.into())]).await;
    let said = client.append("k", b"more").await.unwrap_err().to_string();
    assert!(said.starts_with("the outcome is unknown") && said.ends_with("out of space"), "{said}");
}

#[tokio::test]
async fn a_change_of_a_rule_in_doubt_is_not_repeated() {
    let in_doubt = async || scripted(vec![failure(504, "outcome_unknown"), named(Response::new("{}".into()))]).await;
    for answer in [in_doubt().await.set_rule("a", &Default::default()).await, in_doubt().await.remove_rule("a").await] {
        assert!(matches!(answer, Err(Error::OutcomeUnknown(_))), "{answer:?}");
    }
}

#[tokio::test]
async fn a_deadline_ends_a_scan_that_has_begun_but_not_a_wait_that_was_asked_for() {
    let (listener, url) = socket().await;
    gate().listen(listener, None, async |request| {
        let end = async {
            sleep(Duration::from_secs(15)).await;
            Ok::<_, io::Error>(Frame::data(Bytes::from(json!({ "key": "k", "deleted": true }).to_string() + "\n")))
        };
        named(Response::new(StreamBody::new(
            stream::once(end).take((request.uri().path() == "/v1/scan").into()).boxed(),
        )))
    });
    let client = Client::builder(&url).deadline(Duration::from_secs(8)).build().unwrap();
    for wait in [0, 20] {
        let mut changes = client.scan("").since("now").wait(Duration::from_secs(wait)).await.unwrap();
        let (change, ()) = tokio::join!(changes.next(), skip(16));
        assert_eq!(change.is_ok(), wait > 0, "{change:?}");
    }
}

#[tokio::test]
async fn the_current_point_is_found_behind_the_keys_that_an_earlier_release_gives() {
    let lines = [json!({ "key": "k", "deleted": true }), json!({ "done": true, "count": 1, "point": "P" })];
    let client = scripted(vec![named(Response::new(lines.map(|line| format!("{line}\n")).concat().into()))]).await;
    assert_eq!(client.scan("").current_point().await.unwrap().as_deref(), Some("P"));
}

#[tokio::test]
async fn a_download_keeps_moving_while_its_reader_is_busy() {
    const PIECES: usize = 24;
    let ((listener, url), made) = (socket().await, Arc::new(AtomicUsize::new(0)));
    let counter = made.clone();
    gate().listen(listener, None, move |request| {
        let (made, count) = (counter.clone(), if request.uri().path() == "/v1/kv/k" { PIECES } else { 0 });
        let pieces = (0..count).map(move |_| {
            made.fetch_add(1, Relaxed);
            Ok::<_, io::Error>(Frame::data(Bytes::from(vec![0; 1 << 20])))
        });
        let head = Response::builder().header("content-length", count << 20).header("etag", "v1");
        let head = head.header("content-type", "a/b").header("last-modified", "Thu, 01 Jan 1970 00:00:00 GMT");
        std::future::ready(named(head.body(StreamBody::new(stream::iter(pieces).boxed())).unwrap()))
    });
    let _download = Client::builder(&url).build().unwrap().download("k").await.unwrap().unwrap();
    for _ in 0..3000 {
        if made.load(Relaxed) < PIECES {
            skip(1).await;
            sleep(Duration::from_millis(1)).await;
        }
    }
    assert_eq!(made.load(Relaxed), PIECES);
}

#[tokio::test]
async fn a_resend_that_the_store_cannot_judge_is_the_last() {
    let client = scripted(vec![failure(504, "outcome_unknown"), failure(504, "outcome_forgotten")]).await;
    let answer = client.put("k", "").await;
    assert!(matches!(answer, Err(Error::OutcomeUnknown(_))), "{answer:?}");
}

#[tokio::test]
async fn a_deletion_does_not_deny_its_earlier_steps() {
    let step = Response::new(json!({ "deleted": 7, "done": false, "cursor": "c" }).to_string().into());
    let answer = scripted(vec![named(step), failure(401, "unauthorized")]).await.delete_prefix("a").await;
    assert!(matches!(&answer, Err(Error::OutcomeUnknown(why)) if why.contains("7 keys")), "{answer:?}");
}

#[tokio::test]
async fn a_step_in_doubt_is_not_repeated_once_the_store_may_have_forgotten_it() {
    let done = Response::new(json!({ "deleted": 7, "done": true }).to_string().into());
    let client = scripted(vec![failure(504, "outcome_unknown"), failure(401, "unauthorized"), named(done)]).await;
    let mut deletion = client.delete_prefix("a");
    assert!(matches!(deletion.step().await, Err(Error::OutcomeUnknown(_))));
    skip(300).await;
    assert!(matches!(deletion.step().await, Err(Error::OutcomeUnknown(_))));
}

#[tokio::test]
async fn a_scan_with_an_empty_end_is_refused() {
    assert!(matches!(scripted(vec![]).await.scan("a").end("").await, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn a_first_request_waits_for_a_node_that_is_restarting() {
    // It is bound, and refuses connections until it listens.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let client = Client::builder(&format!("http://{}", socket.local_addr().unwrap())).build().unwrap();
    let put = tokio::spawn(client.put("k", "").into_future());
    sleep(Duration::from_millis(300)).await;
    serve(socket.listen(16).unwrap(), json!({ "routes": [] }), async |_| stored());
    assert_eq!(put.await.unwrap().unwrap(), "v1");
}

/// Sends puts of this size, and has the node answer them after that many seconds.
async fn answered_after(seconds: u64, puts: usize, size: usize) -> Vec<Result<String, Error>> {
    let (arrived, may_answer) = (Arc::new(AtomicUsize::new(0)), Arc::new(tokio::sync::RwLock::new(())));
    let (shared, held) = ((arrived.clone(), may_answer.clone()), may_answer.write().await);
    let client = client_of(move |request| {
        let (arrived, may_answer) = shared.clone();
        async move {
            request.into_body().collect().await.unwrap();
            arrived.fetch_add(1, Relaxed);
            drop(may_answer.read().await);
            stored()
        }
    })
    .await;
    let puts =
        Vec::from_iter((0..puts).map(|_| tokio::spawn(client.put("k", vec![0; size]).at_most_once().into_future())));
    while arrived.load(Relaxed) < puts.len() {
        sleep(Duration::from_millis(10)).await;
    }
    skip(seconds).await;
    drop(held);
    futures_util::future::try_join_all(puts).await.unwrap()
}

#[tokio::test]
async fn uploads_that_share_a_slow_link_are_waited_for_and_a_dead_connection_is_not() {
    // To the client, a tunnel that takes all at once and passes it on slowly looks like this.
    let shared = answered_after(150, 10, 2_000_000).await;
    assert!(shared.iter().all(Result::is_ok), "{shared:?}");
    let dead = answered_after(60, 1, 1000).await;
    assert!(matches!(dead[..], [Err(Error::OutcomeUnknown(_))]), "{dead:?}");
}

#[tokio::test]
async fn a_scan_that_reads_ahead_keeps_moving_while_its_reader_is_busy() {
    const LINES: usize = 24;
    let (listener, url) = socket().await;
    let made = Arc::new(AtomicUsize::new(0));
    let counter = made.clone();
    gate().listen(listener, None, move |request| {
        let (made, is_scan) = (counter.clone(), request.uri().path() == "/v1/scan");
        let folders = (0..LINES).map(|_| json!({ "prefix": "x".repeat(1 << 20) }));
        let lines =
            folders.chain([json!({ "done": true, "count": LINES })]).filter(move |_| is_scan).map(move |line| {
                made.fetch_add(1, Relaxed);
                Ok::<_, io::Error>(Frame::data(Bytes::from(format!("{line}\n"))))
            });
        std::future::ready(named(Response::new(StreamBody::new(stream::iter(lines).boxed()))))
    });
    let mut scanner = Client::builder(&url).build().unwrap().scan("").read_ahead().await.unwrap();
    // That is more than a connection's buffers hold.
    for _ in 0..3000 {
        if made.load(Relaxed) <= LINES {
            skip(1).await;
            sleep(Duration::from_millis(1)).await;
        }
    }
    assert!(made.load(Relaxed) > LINES);
    while scanner.next().await.unwrap().is_some() {}
}

#[tokio::test]
async fn a_node_that_names_no_cluster_while_it_starts_leaves_no_doubt() {
    let (listener, url) = socket().await;
    let count = Arc::new(AtomicUsize::new(0));
    gate().listen(listener, None, move |_| {
        let mut starting = nameless_failure(503, "unavailable");
        starting.headers_mut().insert(oncekv_api::PROXIED, "true".try_into().unwrap());
        let is_starting = (1..6).contains(&count.fetch_add(1, Relaxed));
        std::future::ready(if is_starting { starting } else { stored() })
    });
    let client = Client::builder(&url).build().unwrap();
    assert!(client.is_ready().await);
    assert_eq!(client.put("k", "").await.unwrap(), "v1");
}

#[tokio::test]
async fn a_passing_refusal_leaves_a_write_in_doubt_only_behind_a_proxy() {
    for (status, code) in [(429, "overloaded"), (503, "unavailable"), (507, "no_space")] {
        for is_proxied in [false, true] {
            let (listener, url) = socket().await;
            serve(listener, json!({ "routes": [] }), move |request| async move {
                request.into_body().collect().await.unwrap();
                let mut reply = failure(status, code);
                if is_proxied {
                    reply.headers_mut().insert(oncekv_api::PROXIED, "true".try_into().unwrap());
                }
                reply
            });
            let client = Client::builder(&url).timeout(Duration::from_millis(100)).build().unwrap();
            let error = client.put("k", "text").await.unwrap_err();
            assert_eq!(matches!(error, Error::OutcomeUnknown(_)), is_proxied, "{error:?}");
        }
    }
}

/// Puts go on for 2 s. A leader's answers are by `refusal`, if that gives any. Gives how many have reached its follower.
async fn puts_that_go_round<F>(refusal: impl Fn(&str) -> F + Clone + Send + Sync + 'static) -> usize
where
    F: Future<Output = Option<Reply>> + Send + 'static,
{
    let ((leader, leader_url), (follower, follower_url)) = (socket().await, socket().await);
    let routes = json!({ "routes": [{ "start": "", "leader": leader_url, "replicas": [leader_url, follower_url] }] });
    let (count, hints) = (Arc::new(AtomicUsize::new(0)), routes.to_string());
    let counter = count.clone();
    serve(follower, routes, move |_| {
        counter.fetch_add(1, Relaxed);
        std::future::ready(stored())
    });
    gate().listen(leader, None, move |request| {
        let usual = if request.method() == "PUT" { stored() } else { named(Response::new(hints.clone().into())) };
        let refusal = refusal(request.uri().path());
        async { refusal.await.unwrap_or(usual) }
    });
    let client = Client::builder(&follower_url).build().unwrap();
    client.load_routes("").await.unwrap();
    let others = async {
        for _ in 0..200 {
            client.put("other", "").await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    let (slow, ()) = tokio::join!(client.put("slow", "").at_most_once().into_future(), others);
    assert!(matches!(slow, Ok(_) | Err(Error::OutcomeUnknown(_))), "{slow:?}");
    count.load(Relaxed)
}

#[tokio::test]
async fn no_write_goes_round_a_leader_that_is_only_overloaded() {
    let refuses_lookups = |path: &str| std::future::ready((path == "/v1/routes").then(|| failure(429, "overloaded")));
    let is_late_once = |path: &str| {
        let late = (path == "/v1/kv/slow").then(|| failure(504, "outcome_unknown"));
        async {
            let late = late?;
            sleep(Duration::from_millis(1100)).await;
            Some(late)
        }
    };
    assert_eq!(tokio::join!(puts_that_go_round(refuses_lookups), puts_that_go_round(is_late_once)), (0, 0));
}

/// A put waits at a node, and its range gets a new leader, which can't judge a resend. The node answers only once it has
/// stored `others` puts of another range, 20 ms apart.
async fn put_whose_range_moves(others: usize) -> Result<String, Error> {
    let ((old, old_url), (new, new_url)) = (socket().await, socket().await);
    let routes = |leader: &str| {
        let route = |start, leader| json!({ "start": start, "leader": leader, "replicas": [old_url, new_url] });
        let mut first = route("", &old_url[..]);
        first["end"] = "p".into();
        json!({ "routes": [first, route("p", leader)] })
    };
    let (before, after) = (routes(&old_url), routes(&new_url));
    serve(new, after, |_| std::future::ready(failure(504, "outcome_forgotten")));
    let answers = Arc::new(tokio::sync::Notify::new());
    let turn = answers.clone();
    serve(old, before, move |request| {
        let (turn, is_slow) = (turn.clone(), request.uri().path() == "/v1/kv/slow");
        async move {
            if is_slow {
                turn.notified().await;
            }
            stored()
        }
    });
    let client = Client::builder(&old_url).build().unwrap();
    client.load_routes("").await.unwrap();
    let others = async {
        for left in (0..others).rev() {
            client.put("other", "").await.unwrap();
            sleep(Duration::from_millis(20)).await;
            if left == 0 {
                answers.notify_one();
            }
        }
    };
    tokio::join!(client.put("slow", "").into_future(), others).0
}

#[tokio::test]
async fn a_write_leaves_a_former_leader_only_if_that_stores_no_others() {
    let (beside_others, alone) = tokio::join!(put_whose_range_moves(120), put_whose_range_moves(0));
    assert_eq!(beside_others.unwrap(), "v1");
    assert!(matches!(alone, Err(Error::OutcomeUnknown(why)) if why.contains("outcome_forgotten")));
}

#[tokio::test]
async fn a_large_upload_that_has_outlasted_the_timeout_gets_another_attempt() {
    let (listener, url) = socket().await;
    let count = Arc::new(AtomicUsize::new(0));
    serve(listener, json!({ "routes": [] }), move |request| {
        let is_first = count.fetch_add(1, Relaxed) == 0;
        async move {
            request.into_body().collect().await.unwrap();
            if is_first { (sleep(Duration::from_secs(3)).await, failure(503, "unavailable")).1 } else { stored() }
        }
    });
    let client = Client::builder(&url).timeout(Duration::from_secs(2)).build().unwrap();
    assert_eq!(client.put("k", vec![0; MAX_VALUE_BYTES + 1]).await.unwrap(), "v1");
}

#[tokio::test]
async fn a_node_whose_probes_wait_behind_an_upload_is_not_left() {
    let ((slow, slow_url), (idle, idle_url)) = (socket().await, socket().await);
    let routes = json!({ "routes": [{ "start": "", "leader": slow_url, "replicas": [slow_url, idle_url] }] });
    serve(idle, routes.clone(), async |_| stored());
    gate().listen(slow, None, move |request: Request<Upload>| {
        let routes = routes.clone();
        async move {
            match request.uri().path() {
                "/v1/routes" => return named(Response::new(routes.to_string().into())),
                "/healthz" => sleep(Duration::from_millis(1500)).await,
                _ => _ = tokio::join!(sleep(Duration::from_secs(3)), request.into_body().collect()),
            }
            stored()
        }
    });
    let client = Client::builder(&idle_url).timeout(Duration::ZERO).build().unwrap();
    client.load_routes("").await.unwrap();
    assert_eq!(client.put("k", vec![0; MAX_VALUE_BYTES + 1]).at_most_once().await.unwrap(), "v1");
}

#[tokio::test]
async fn a_client_whose_endpoint_leads_to_the_other_site_says_what_to_do() {
    let (listener, url) = socket().await;
    let cluster = Arc::new(Mutex::new("east"));
    let answering = cluster.clone();
    gate().listen(listener, None, move |_| {
        let mut reply = stored();
        reply.headers_mut().insert("oncekv-cluster", (*answering.lock().unwrap()).try_into().unwrap());
        std::future::ready(reply)
    });
    let client = Client::builder(&url).timeout(Duration::from_millis(100)).build().unwrap();
    assert!(client.is_ready().await);
    *cluster.lock().unwrap() = "west";
    let error = client.put("k", "").await.unwrap_err().to_string();
    assert!(error.contains("make a new client"), "{error}");
}

#[tokio::test]
async fn a_get_leaves_a_node_that_falls_silent_amid_its_answer_in_time() {
    let ((silent, silent_url), (sound, sound_url)) = (socket().await, socket().await);
    let routes = json!({ "routes": [{ "start": "", "leader": silent_url, "replicas": [silent_url, sound_url] }] });
    let head = || {
        let head = Response::builder().header("content-length", 5).header("etag", "v1").header("content-type", "a/b");
        head.header("last-modified", "Thu, 01 Jan 1970 00:00:00 GMT")
    };
    serve(sound, routes, move |_| std::future::ready(named(head().body("whole".into()).unwrap())));
    let begun = Arc::new(AtomicUsize::new(0));
    let count = begun.clone();
    gate().listen(silent, None, move |request: Request<Upload>| {
        let count = count.clone();
        async move {
            if count.load(Relaxed) > 0 {
                return std::future::pending().await;
            }
            if !request.uri().path().starts_with("/v1/kv/") {
                return named(Response::new(StreamBody::new(stream::empty().boxed())));
            }
            count.fetch_add(1, Relaxed);
            let start = stream::iter([Ok::<_, io::Error>(Frame::data(Bytes::from("wh")))]);
            named(head().body(StreamBody::new(start.chain(stream::pending()).boxed())).unwrap())
        }
    });
    let client = Client::builder(&sound_url).deadline(Duration::from_secs(4)).build().unwrap();
    client.load_routes("").await.unwrap();
    assert!(client.get("k").await.unwrap().is_some());
    assert_eq!(begun.load(Relaxed), 1);
}
