//! Makes one call, and prints what it came to. `crates/python/tests/situations` drives the Rust client with it.
//!
//! Its arguments are an endpoint, a timeout in seconds, an operation and a key.

use oncekv_client::{Client, Error};
use std::time::Duration;

async fn call(client: &Client, operation: &str, key: &str) -> Result<String, Error> {
    match operation {
        "put" => client.put(key, "mine").await.map(|_| "ok".into()),
        "put for an hour" => {
            client.put(key, "mine").expires_in("1h".parse().expect("valid")).await.map(|_| "ok".into())
        }
        "create" => client.put(key, "mine").if_absent().await.map(|_| "ok".into()),
        "delete" => client.delete(key).await.map(|()| "ok".into()),
        "get" => Ok(client.get(key).await?.map_or("absent".into(), |it| String::from_utf8_lossy(&it.value).into())),
        "scan to nothing" => client.scan(key).end("").await.map(|_| "ok".into()),
        _ => panic!("{operation:?} is no operation"),
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, endpoint, timeout, operation, key] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give four arguments".into());
    };
    let client = Client::builder(endpoint).timeout(Duration::from_secs(timeout.parse()?)).build()?;
    let outcome = call(&client, operation, key).await.unwrap_or_else(|error| match error {
        Error::OutcomeUnknown(_) => "unknown".into(),
        _ => "failed".into(),
    });
    println!("{outcome}");
    Ok(())
}
