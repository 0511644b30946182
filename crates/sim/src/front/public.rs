//! A bucket's policy holds on every node once it is answered, and so does its deletion. It opens nothing but its prefix.

use super::{
    PREFIX,
    client::{Client, Exchange, Port},
    copies::await_newest_format,
    objects::create_bucket,
    s3::Call,
};
use crate::ms;
use bytes::Bytes;
use http::Request;

pub(super) async fn open_and_close_a_prefix(client: Client) {
    if await_newest_format(&client).await {
        run(&client, &format!("{PREFIX}public")).await;
    }
}

/// It ends once a call's outcome stays unknown.
async fn run(client: &Client, bucket: &str) -> Option<()> {
    let succeed = async |call: Call| {
        let answer = call.clone().keyed(client).insist(client).await?;
        assert!(answer.status < 300, "wrong answer: {call:?} got {answer:?}");
        Some(())
    };
    create_bucket(client, bucket).await?;
    for name in ["open/a", "closed/a"] {
        succeed(Call::new("PUT", &format!("{bucket}/{name}")).body(name.into())).await?;
    }
    let statement = serde_json::json!({
        "Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": format!("arn:aws:s3:::{bucket}/open/*"),
    });
    let (policy, target) = (serde_json::json!({ "Statement": statement }).to_string(), format!("{bucket}?policy="));
    for is_open in [true, false].into_iter().cycle() {
        let change =
            if is_open { Call::new("PUT", &target).body(policy.clone().into()) } else { Call::new("DELETE", &target) };
        succeed(change).await?;
        for _ in 0..8 {
            let name = client.dice().pick(&["open/a", "open/a", "open/a?versionId=null", "closed/a", "?prefix=open/"]);
            let answer =
                client.send(Exchange::new(Port::S3, Request::get(format!("/{bucket}/{name}")), Bytes::new())).await;
            let expected = if is_open && name == "open/a" { 200 } else { 403 };
            assert!(answer.is_passing() || answer.status == expected, "public read: {name} got {answer:?}");
        }
        client.goes_on(ms(10)..ms(2000)).await.then_some(())?;
    }
    None
}
