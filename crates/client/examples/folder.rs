//! Saves a draft, edits it without losing anyone else's edit, and lists its folder.
//!
//! Start `oncekv dev`, then: `cargo run -p oncekv-client --example folder [URL]`

use oncekv_client::{Client, Entry, Error};

#[tokio::main]
async fn main() -> Result<(), Error> {
    let endpoint = std::env::args().nth(1).unwrap_or("http://127.0.0.1:7400".into());
    let client = Client::builder(&endpoint).build()?;
    client.put("ada/drafts/plan.txt", "Write it once.\n").content_type("text/plain").exactly_once().await?;

    while let Some(draft) = client.get("ada/drafts/plan.txt").await? {
        let edited = [&draft.value[..], b"Keep it there.\n"].concat();
        match client.put("ada/drafts/plan.txt", edited).attributes(&draft.attributes).if_version(&draft.version).await {
            Ok(_) => break,
            Err(Error::ConditionFailed { .. }) => continue,
            Err(error) => return Err(error),
        }
    }

    let mut folder = client.scan("ada/drafts/").delimiter("/").await?;
    while let Some(entry) = folder.next().await? {
        match entry {
            Entry::Key(record, _) => println!("{} ({} bytes)", record.key, record.size),
            Entry::Folder(name) => println!("{name}"),
        }
    }
    Ok(())
}
