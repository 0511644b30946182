//! What only an admin may do: access keys, drains, repair, forgetting nodes, checks and forced recovery.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use bytes::Bytes;
use http::StatusCode;
use oncekv_access::KeySpec;
use oncekv_gate::{Download, Upload};
use oncekv_service::{ClusterStatus, NodeStatus, Request, Response, Stray, StrayStep};
use oncekv_types::{
    Change, Condition, Error, ForgottenFolders, Format, Key, NodeInfo, PageSize, Scan, ScanEntry, Span, Value, Write,
    drain_key, forgotten_folders_key, forgotten_key, format, former_folder_of, former_folders, node_key,
    recovered_rules_key, repair_paused_key, unconfirmed_access_key, unconfirmed_rules_key, zone_repair_key,
};
use serde_json::json;

impl Api {
    pub(crate) async fn list_keys(&self, call: &Call) -> Result<Reply, Failure> {
        Ok(body::json(&json!({ "keys": self.access.list_keys(&call.grant).await? })))
    }

    pub(crate) async fn create_key(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let spec: KeySpec = self.read_json(call, upload).await?;
        let (key, credentials) = self.access.create_key(&call.grant, spec).await?;
        call.caller().remark(format!("created {}", key.id));
        Ok(body::json(&json!({ "key": key, "secret": credentials.secret, "token": credentials.expose_token() })))
    }

    pub(crate) async fn revoke_key(&self, call: &Call, id: &str) -> Result<Reply, Failure> {
        self.access.revoke_key(&call.grant, id).await?;
        Ok(body::empty(StatusCode::NO_CONTENT))
    }

    pub(crate) async fn set_drain(&self, call: &Call, name: &str, draining: bool) -> Result<Reply, Failure> {
        let status = self.full_status().await?;
        let node = member(&status, name)?;
        if draining {
            status.drain_targets(node).map_err(|why| Failure::new(StatusCode::CONFLICT, "no_room_to_drain", why))?;
        }
        tracing::info!(node = node.name, draining, "an admin is changing whether a node is drained");
        self.change(call, drain_key(&node.name), if draining { mark() } else { Change::Delete }).await
    }

    pub(crate) async fn confirm_rules(&self, call: &Call) -> Result<Reply, Failure> {
        tracing::info!("an admin is confirming the rules, access keys and policies");
        self.access.release_keys(&call.grant).await?;
        self.buckets.release(call.service.clone()).await.map_err(|error| Failure::from(error).after_a_step())?;
        let marks = [unconfirmed_access_key(), recovered_rules_key(), unconfirmed_rules_key()];
        self.change_all(call, marks.map(|key| (key, Change::Delete)).into()).await.map_err(Failure::after_a_step)
    }

    pub(crate) async fn pause_repair(&self, call: &Call) -> Result<Reply, Failure> {
        tracing::info!("an admin is pausing repair");
        self.change(call, repair_paused_key(), mark()).await
    }

    pub(crate) async fn resume_repair(&self, call: &Call) -> Result<Reply, Failure> {
        let lost_zones = self.full_status().await?.repair_holds.lost_zones;
        tracing::info!(?lost_zones, "an admin is resuming repair");
        let marks = lost_zones.iter().map(|zone| (zone_repair_key(zone), mark()));
        self.change_all(call, marks.chain([(repair_paused_key(), Change::Delete)]).collect()).await
    }

    pub(crate) async fn forget_node(&self, call: &Call, name: &str) -> Result<Reply, Failure> {
        let status = self.full_status().await?;
        let node = member(&status, name)?;
        // While the members of some range are unknown, no node is safe to stop.
        if node.up || node.is_member() || !node.safe_to_stop {
            let message = "only a node that is stopped and has no replicas can be forgotten; drain it, then stop it";
            return Err(Failure::new(StatusCode::CONFLICT, "node_in_use", message));
        }
        // Such a range's members may be known only from a stale replica, and a former member may have a lost value's last copy.
        if status.ranges_unavailable + status.unreadable_values() > 0 {
            let message =
                "some keys are unavailable, and this node may have their last copy; start it, or see `oncekv status`";
            return Err(Failure::new(StatusCode::CONFLICT, "node_in_use", message));
        }
        tracing::info!(node = node.name, "an admin is forgetting a node");
        self.bar_folders(call, &node.name).await?;
        let steps = vec![
            (forgotten_key(&node.name), mark()),
            (node_key(&node.name), Change::Delete),
            // Placement takes a node for up a moment after it has stopped, and would move replicas to it without this mark.
            (drain_key(&node.name), Change::Delete),
        ];
        let reply = self.change_all(call, steps).await.map_err(Failure::after_a_step)?;
        let spread = call.service.call(Request::SpreadForget(oncekv_types::NodeId::of(&node.name))).await;
        spread.map(|_| reply).map_err(|error| Failure::from(error).after_a_step())
    }

    /// Adds the node's folder to the [`ForgottenFolders`], and any that have had its name before.
    async fn bar_folders(&self, call: &Call, name: &str) -> Result<(), Failure> {
        // Not from its record, which a node that died soon after it joined may lack.
        let Response::Routes { nodes, .. } = call.service.call(Request::Routes(Span::system())).await? else {
            return Err(Error::Unavailable.into());
        };
        let mut barred = former_folders_of(call, name).await?;
        barred.extend(nodes.iter().find(|info| info.name == name).and_then(NodeInfo::folder_id));
        loop {
            let (condition, mut folders) = read_forgotten(call).await?;
            if barred.is_subset(&folders) {
                return Ok(());
            }
            folders.extend(&barred);
            let (key, change) = (forgotten_folders_key(), put(format::encode(&folders)));
            call.service.call(Request::Write(Write::new(key, change, condition))).await?;
        }
    }

    /// The caller names the format, so that it never gets a later one than it has checked.
    pub(crate) async fn require_format(&self, call: &Call, number: &str) -> Result<Reply, Failure> {
        let format = Format(number.parse().map_err(|_| Failure::bad("bad_format", "a format is a number"))?);
        let not_upgraded = |message| Failure::new(StatusCode::CONFLICT, "not_upgraded", message);
        let common = self.status().await?.common_format().map_err(|obstacle| not_upgraded(obstacle.to_string()))?;
        if common < format {
            return Err(not_upgraded(format!("the nodes' newest format is {common}")));
        }
        call.service.call(Request::RequireFormat(format)).await?;
        Ok(body::empty(StatusCode::NO_CONTENT))
    }

    pub(crate) async fn accept_clocks(&self, call: &Call) -> Result<Reply, Failure> {
        let mut query = call.query.clone();
        let early = query.flag("early")?;
        query.finish()?;
        tracing::info!(early, "an admin is accepting the nodes' clocks");
        let request = if early { Request::AcceptLeap } else { Request::AcceptClocks };
        if let Response::ClocksLeapt(seconds) = call.service.call(request).await? {
            let message = format!(
                "things still expire {seconds} s late, since the clocks may once have been that slow. To end that, add \
                 `--early` (`early=true`). Keys and versions from that time then go up to {seconds} s too early"
            );
            return Err(Failure::new(StatusCode::CONFLICT, "clocks_leapt", message));
        }
        Ok(body::empty(StatusCode::NO_CONTENT))
    }

    /// Passes on the requests that `verify`, `purge`, `node vouch` and `recover` are made of, in the form that this release gives them.
    pub(crate) async fn maintain(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        use Request::*;
        let request = self.read_json(call, upload).await?;
        match &request {
            Routes(span) | StartCheck(span) | DropBases(span) | PurgeStep { span, .. } if !span.is_empty() => {}
            ListMoves { first, end, .. } if first.from < *end => {}
            EraseMoves(names) if !names.is_empty() => {}
            PollCheck { .. } | Purge { .. } | Replicas { .. } | Vouch { .. } | TrimRange(_) | AbsorbRange(_) => {}
            ApplyLog { .. } | Strays { .. } => {}
            ForceRange { node, range, .. } if !range.span.is_empty() => {
                tracing::warn!(%node, range = %range.id, "an admin is forcing a range back into service");
            }
            _ => return Err(Failure::bad("bad_body", "this is no request for maintenance")),
        }
        call.caller().remark(format!("{request:?}").chars().take_while(char::is_ascii_alphabetic).collect());
        let holds_keys = matches!(&request, ForceRange { range, .. } if range.id == oncekv_types::RangeId::SYSTEM);
        let response = call.service.call(request).await?;
        if holds_keys {
            self.access.release_own_key(&call.grant).await;
        }
        Ok(body::json(&response))
    }

    /// All the bytes of a moved value that a node has kept. Its old name is the key whose pieces are kept meanwhile.
    pub(crate) async fn read_stray(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let (node, Stray { id, old_name, .. }) = self.read_json(call, upload).await?;
        let found = call.service.call(Request::Strays { node, step: StrayStep::Read(id) }).await?;
        let Response::Found { item, value: Some(value) } = found else { return Err(Error::Unavailable.into()) };
        let (large, size_bytes) = (self.large(call), oncekv_large::size_bytes(&item));
        let content = large.read_whole(&old_name, Download { item, bytes: value.bytes().clone(), start: 0 }).await?;
        let content =
            content.ok_or_else(|| Failure::new(StatusCode::GONE, "pieces_lost", "some of its pieces are gone"))?;
        let mut reply = body::empty(StatusCode::OK);
        reply
            .headers_mut()
            .insert(http::header::CONTENT_TYPE, http::HeaderValue::from_static("application/octet-stream"));
        reply.headers_mut().insert(http::header::CONTENT_LENGTH, size_bytes.into());
        Ok(body::with_content(reply, content))
    }

    async fn full_status(&self) -> Result<ClusterStatus, Failure> {
        let status = self.status().await?;
        if !status.complete {
            return Err(Error::Unavailable.into());
        }
        Ok(*status)
    }

    async fn change_all(&self, call: &Call, steps: Vec<(Key, Change)>) -> Result<Reply, Failure> {
        for (done, (key, change)) in steps.into_iter().enumerate() {
            self.change(call, key, change).await.map_err(|it| if done > 0 { it.after_a_step() } else { it })?;
        }
        Ok(body::empty(StatusCode::NO_CONTENT))
    }

    async fn change(&self, call: &Call, key: Key, change: Change) -> Result<Reply, Failure> {
        let write = Write::new(key, change, Default::default());
        crate::kv::commit(&self.large(call), write).await?;
        Ok(body::empty(StatusCode::NO_CONTENT))
    }
}

async fn former_folders_of(call: &Call, name: &str) -> Result<ForgottenFolders, Failure> {
    let (mut span, mut folders) = (former_folders(Some(name)), ForgottenFolders::new());
    loop {
        let scan = Scan::of(span.clone());
        let request = Request::List { scan, entries: PageSize::MAX_ENTRIES, room_bytes: None };
        let Response::Page(page) = call.service.call(request).await? else { return Err(Error::Unavailable.into()) };
        if page.entries.is_empty() {
            return Ok(folders);
        }
        for entry in page.entries {
            let ScanEntry::Item { key, .. } = entry else { unreachable!("no subfolders were asked for") };
            folders.extend(former_folder_of(&key).map(|(_, folder)| folder));
            span = span.from(&key.successor());
        }
    }
}

/// With the condition that they are still the same.
async fn read_forgotten(call: &Call) -> Result<(Condition, ForgottenFolders), Failure> {
    Ok(match call.service.call(Request::Get { key: forgotten_folders_key(), value: true }).await? {
        Response::Found { item, value: Some(value) } => {
            (Condition::version(item.version), format::decode(value.bytes()).unwrap_or_default())
        }
        _ => (Condition::absent(), ForgottenFolders::new()),
    })
}

fn mark() -> Change {
    put(Bytes::new())
}

fn put(bytes: Bytes) -> Change {
    Change::Put { value: Value::new(bytes), attributes: Default::default(), modified_unix_ms: None, guard: None }
}

fn member<'a>(status: &'a ClusterStatus, name: &str) -> Result<&'a NodeStatus, Failure> {
    let name = oncekv_api::decode_text(name).map_err(|error| Failure::bad("bad_key", error))?;
    let node = status.nodes.iter().find(|node| node.name == name);
    node.ok_or_else(|| Failure::new(StatusCode::NOT_FOUND, "not_found", format!("no node is called {name:?}")))
}
