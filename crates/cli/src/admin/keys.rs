//! `key`: access keys. A secret is printed once, when it is made.

use crate::{
    connect::Cluster,
    output::{printable, table},
};
use anyhow::{Context, Result, ensure};
use oncekv_access::{KeyInfo, KeySpec, Role};
use oncekv_client::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{
    num::NonZeroU32,
    time::{Duration, SystemTime},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an access key for both APIs, and print its secret
    Create {
        /// A label for people
        #[arg(default_value = "", hide_default_value = true)]
        name: String,
        /// read-only, read-write, owner (which may also destroy kept versions) or admin
        #[arg(long, default_value = "read-only")]
        role: Role,
        /// Allow only the keys that begin with this [default: all keys]
        #[arg(long)]
        prefix: Option<String>,
        /// Give its requests only what others leave, as suits an import
        #[arg(long)]
        bulk: bool,
        /// Let it work only for this long, such as `90d` [default: until it is revoked]
        #[arg(long, value_name = "TIME")]
        expires: Option<humantime::Duration>,
    },
    /// List the access keys, without their secrets
    List,
    /// Stop an access key from working, on every node within about a second
    Revoke { id: String },
}

#[derive(Serialize, Deserialize)]
struct Created {
    key: KeyInfo,
    secret: String,
    token: String,
}

#[derive(Serialize, Deserialize)]
struct Listed {
    keys: Vec<KeyInfo>,
}

impl Command {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        match self {
            Self::Create { name, role, prefix, bulk, expires } => {
                // As when a script's variable is not set.
                ensure!(prefix.as_deref() != Some(""), "the prefix is empty; to allow all keys, leave --prefix out");
                let seconds = |time: humantime::Duration| NonZeroU32::new(time.as_secs().try_into().ok()?);
                let expires_in_seconds =
                    expires.map(|it| seconds(it).context("--expires takes 1 s to 136 years")).transpose()?;
                let spec = KeySpec { name, role, prefix: prefix.unwrap_or_default(), bulk, expires_in_seconds };
                let created: Created = cluster.client.call_json(Method::POST, "/v1/keys", Some(&spec)).await?;
                let Created { key: KeyInfo { id, .. }, secret, token } = &created;
                let text = format!(
                    "Created a key with the role {role}. Its secret is not shown again.\n\
                     Bearer token:   {token}\nS3 access key:  {id}\nS3 secret key:  {secret}"
                );
                cluster.report(&created, text)
            }
            Self::List => {
                let listed: Listed = cluster.client.call_json(Method::GET, "/v1/keys", None::<&()>).await?;
                cluster.report(
                    &listed,
                    table(
                        ["ID", "ROLE", "PREFIX", "CREATED", "EXPIRES", "USED", "NAME"],
                        7,
                        listed.keys.iter().map(row),
                    ),
                )
            }
            Self::Revoke { id } => {
                let path = format!("/v1/keys/{}", oncekv_api::encode(&id));
                cluster.client.call_json_repeatable::<()>(Method::DELETE, &path, None::<&()>).await?;
                cluster.report(json!({ "revoked": id }), format_args!("Revoked {id}"))
            }
        }
    }
}

fn row(key: &KeyInfo) -> [String; 7] {
    let date = |ms| humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(ms)).to_string();
    let [created, expires, used] =
        [key.created_unix_ms, key.expires_unix_ms, key.last_used_unix_ms].map(|ms| ms.map(date).unwrap_or_default());
    let role = format!("{}{}{}", key.role, if key.bulk { ", bulk" } else { "" }, if key.held { ", HELD" } else { "" });
    [key.id.clone(), role, printable(&key.prefix).into(), created, expires, used, printable(&key.name).into()]
}
