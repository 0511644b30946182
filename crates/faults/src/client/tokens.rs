//! Short-lived tokens, and the revocation of the keys that made them.

use super::{Client, Exchange, Silence, s3::BUCKET};
use anyhow::{Context, Result};
use rusty_s3::Credentials;
use serde_json::{Value, json};
use std::time::Duration;

/// Nothing is ever put there, so its gets need no record.
const ABSENT: &str = "absent";
const PROBES_WAIT: Duration = Duration::from_millis(700);

/// Makes a key and a token of it, and revokes the key. Each node takes the token until then, and none afterwards.
#[derive(Default)]
pub struct Revoker {
    /// With a key that has yet to make its token.
    maker: Option<Client>,
    /// The key's path, and the token's holder.
    unrevoked: Option<(String, Client)>,
    revoked: Vec<Client>,
}

impl Client {
    /// The same client, with a token for these keys in place of its access key. `None` if the node can't make one just now.
    pub fn with_token(&self, prefix: &str) -> Option<Self> {
        let asked = json!({ "prefixes": [prefix], "actions": ["read", "write"], "expires": "1d" });
        let sent = self.send(self.request("POST", "/v1/tokens"), asked.to_string().as_bytes());
        let reply = self.accepted(&sent, &[200, 201]).filter(|reply| reply.whole)?;
        let mut holder = self.holding(&reply.body).inspect_err(|_| self.unexpected(&sent)).ok()?;
        // A wrong clock may date it. Otherwise it outlasts any run.
        holder.access.expires.take_if(|_| self.record.wrong_clocks(sent.during.start).is_empty());
        Some(holder)
    }

    fn holding(&self, made: &[u8]) -> Result<Self> {
        let made: Value = serde_json::from_slice(made)?;
        let text = |path| made.pointer(path).and_then(Value::as_str).with_context(|| format!("a token has no {path}"));
        let [id, secret, session] = ["/s3/access_key_id", "/s3/secret_access_key", "/s3/session_token"].map(text);
        let mut holder = self.clone();
        holder.access.token = Some(text("/token")?.into());
        holder.access.session = Some(Credentials::new_with_token(id?, secret?, session?));
        holder.access.expires = Some(humantime::parse_rfc3339(text("/expires")?)?);
        Ok(holder)
    }

    /// A token may be refused as expired only while some clock is wrong, or once the end that a wrong clock gave it has come.
    pub(super) fn excuse_expiry(&self, mut sent: Exchange) -> Exchange {
        let has_expired =
            |reply: &super::Reply| matches!(reply.status, 401 | 403) && reply.text().contains("token has expired");
        if sent.reply.as_ref().is_ok_and(has_expired)
            && (self.access.has_expired() || !self.record.wrong_clocks(sent.during.start).is_empty())
        {
            sent.reply = Err(Silence::NeverTaken);
        }
        sent
    }

    /// Each node, through each API, must give one of these statuses or none.
    fn probe(&self, statuses: &[u16]) {
        let key = format!("{BUCKET}/{ABSENT}");
        for client in (0..self.nodes()).map(|node| self.at(node).giving_up_after(PROBES_WAIT)) {
            client.accepted(&client.send(client.on_key("GET", &key), &[]), statuses);
            client.accepted(&client.s3_send(client.get_object(&key), &[]), statuses);
        }
    }
}

impl Revoker {
    pub fn step(&mut self, admin: &Client) {
        if self.unrevoked.is_none()
            && self.maker.is_none()
            && let Ok(key) = admin.create_admin_key()
        {
            self.maker.insert(admin.clone()).access.token = Some(key);
        }
        if let Some(maker) = &self.maker
            && let Some(holder) = maker.at(admin.node).with_token(&format!("{BUCKET}/{ABSENT}"))
        {
            holder.probe(&[404]);
            self.unrevoked = Some((format!("/v1/keys/{}", maker.access.credentials().key()), holder));
            self.maker = None;
        }
        if let Some((path, _)) = &self.unrevoked {
            let sent = admin.send(admin.request("DELETE", path), &[]);
            let is_done = admin.accepted(&sent, &[204, 404, 504]).is_some_and(|reply| reply.status != 504);
            self.revoked.extend(self.unrevoked.take_if(|_| is_done).map(|(_, holder)| holder));
        }
        // The last, and any from before a fault.
        let earlier = self.revoked.get(rand::random_range(0..=self.revoked.len()));
        self.revoked.last().into_iter().chain(earlier).for_each(|holder| holder.probe(&[401, 403]));
    }
}
