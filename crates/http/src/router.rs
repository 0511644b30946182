//! Every request of the API, with the rules that hold for it. They are applied before its handler runs, so none can forget one.
//!
//! A handler still checks the keys that a request names against the grant's prefix.

use crate::{AuditLevel, failure::Failure, traffic::OTHER};
use http::{Method, StatusCode};
use oncekv_access::{AccessError, Grant, Role};
use oncekv_api::copy;
use oncekv_types::{MAX_BATCH_BYTES, MAX_VALUE_BYTES};

/// For a body that has no lists.
const SHORT_BODY_BYTES: usize = 64 << 10;
/// The most values, and a record for each.
const STAGED_BYTES: usize = copy::MAX_BYTES + (4 << 20);
/// All the rules and buckets that a cluster may have.
const SETTINGS_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Handler {
    Get,
    Put,
    Patch,
    Delete,
    Batch,
    DeleteMany,
    DeletePrefix,
    Scan,
    Usage,
    Top,
    Routes,
    Status,
    NodeMetrics,
    ClusterMetrics,
    CopySettings,
    LockCopy,
    SetCopySettings,
    UnlockCopy,
    ListInstalledSeals,
    ListCopyNotes,
    WriteCopyNote,
    ReadForCopy,
    WriteToCopy,
    StageLarge,
    ExportRegistries,
    RestoreRegistries,
    LastRestore,
    NoteRestore,
    ListRules,
    GetRule,
    SetRule,
    RemoveRule,
    ConfirmRules,
    ListKeys,
    CreateKey,
    RevokeKey,
    CreateToken,
    ForgetNode,
    BeginDrain,
    EndDrain,
    AcceptClocks,
    PauseRepair,
    ResumeRepair,
    RequireFormat,
    Maintain,
    CollectPieces,
    AuditPieces,
    ReadStray,
}

#[derive(Clone, Copy)]
pub struct Route {
    pub method: &'static str,
    /// If it ends with a slash, a name follows.
    pub path: &'static str,
    /// The most that its body may have. A put's value has limits of its own.
    pub body_bytes: usize,
    pub(crate) handler: Handler,
    /// The least that it takes.
    pub(crate) role: Role,
    /// Whether a short-lived token will do in place of an access key.
    takes_token: bool,
    /// Its name in the metrics and the audit log.
    pub(crate) operation: &'static str,
    pub(crate) audit: Option<AuditLevel>,
    pub(crate) takes_query: bool,
    pub(crate) keeps_idempotency_key: bool,
    /// An operator needs it of a node that has lost all its peers.
    pub(crate) works_alone: bool,
}

const fn read(method: &'static str, path: &'static str, handler: Handler, operation: &'static str) -> Route {
    Route {
        method,
        path,
        body_bytes: SHORT_BODY_BYTES,
        handler,
        role: Role::ReadOnly,
        takes_token: false,
        operation,
        audit: Some(AuditLevel::All),
        takes_query: false,
        keeps_idempotency_key: false,
        works_alone: false,
    }
}

/// A change of keys' values.
const fn write(method: &'static str, path: &'static str, handler: Handler, operation: &'static str) -> Route {
    let route = read(method, path, handler, operation).by(Role::ReadWrite).audited(Some(AuditLevel::Writes));
    Route { keeps_idempotency_key: true, ..route.body(MAX_VALUE_BYTES).with_token() }
}

/// A change at a mirror's target. It names the versions that it makes, and so can replace those that are kept.
const fn mirrored(method: &'static str, path: &'static str, handler: Handler, operation: &'static str) -> Route {
    read(method, path, handler, operation).by(Role::Owner).audited(Some(AuditLevel::Writes))
}

/// Clients and monitors ask for these all the time.
const fn polled(path: &'static str, handler: Handler) -> Route {
    read("GET", path, handler, OTHER).audited(None)
}

const fn admin(method: &'static str, path: &'static str, handler: Handler) -> Route {
    read(method, path, handler, OTHER).by(Role::Admin).audited(Some(AuditLevel::Admin))
}

/// All but the probes and the status page's files, which need no key.
pub static ROUTES: &[Route] = {
    use Handler::*;
    const ALWAYS: Option<AuditLevel> = Some(AuditLevel::Admin);
    &[
        read("GET", "/v1/kv/", Get, "get").with_query().with_token(),
        write("PUT", "/v1/kv/", Put, "put").with_query(),
        read("HEAD", "/v1/kv/", Get, "get").with_query().with_token(),
        write("PATCH", "/v1/kv/", Patch, "patch").with_query(),
        write("DELETE", "/v1/kv/", Delete, "delete").with_query(),
        write("POST", "/v1/batch", Batch, "batch").body(MAX_BATCH_BYTES as usize),
        write("POST", "/v1/delete", DeleteMany, "delete_many").audited(ALWAYS),
        write("POST", "/v1/delete-prefix", DeletePrefix, "delete_many").audited(ALWAYS).with_query(),
        read("GET", "/v1/scan", Scan, "scan").with_query().with_token(),
        read("GET", "/v1/usage", Usage, "usage").with_query().with_token(),
        polled("/v1/routes", Routes).with_query().with_token().alone(),
        polled("/v1/status", Status).with_query().alone(),
        polled("/metrics", NodeMetrics).alone(),
        polled("/metrics/cluster", ClusterMetrics).alone(),
        polled("/v1/copy", CopySettings).audited(Some(AuditLevel::All)).with_query(),
        admin("PUT", "/v1/copy", LockCopy).by(Role::Owner).with_query(),
        admin("DELETE", "/v1/copy", UnlockCopy).by(Role::Owner).with_query(),
        admin("PUT", "/v1/copy/settings", SetCopySettings).by(Role::Owner).with_query().body(SETTINGS_BYTES),
        polled("/v1/copy/seals", ListInstalledSeals).with_query(),
        polled("/v1/copy/notes", ListCopyNotes).with_query(),
        mirrored("PUT", "/v1/copy/notes", WriteCopyNote, "mirror_notes").with_query().body(copy::MAX_NOTE_BYTES),
        read("POST", "/v1/copy/read", ReadForCopy, "mirror_read").body(2 * copy::MAX_RECORD_BYTES),
        mirrored("POST", "/v1/copy/write", WriteToCopy, "mirror_write").body(STAGED_BYTES),
        mirrored("PUT", "/v1/copy/value", StageLarge, "mirror_write"),
        admin("GET", "/v1/registries", ExportRegistries).by(Role::ReadOnly),
        admin("PUT", "/v1/registries", RestoreRegistries).by(Role::ReadWrite).body(MAX_VALUE_BYTES),
        polled("/v1/last-restore", LastRestore).audited(Some(AuditLevel::All)).with_query(),
        admin("PUT", "/v1/last-restore", NoteRestore).by(Role::ReadWrite).with_query().body(2 << 20),
        admin("GET", "/v1/rules", ListRules).with_query(),
        admin("GET", "/v1/rules/", GetRule),
        admin("PUT", "/v1/rules/", SetRule),
        admin("DELETE", "/v1/rules/", RemoveRule),
        admin("POST", "/v1/confirm-rules", ConfirmRules),
        admin("GET", "/v1/top", Top).alone(),
        admin("GET", "/v1/keys", ListKeys),
        admin("POST", "/v1/keys", CreateKey),
        admin("DELETE", "/v1/keys/", RevokeKey),
        read("POST", "/v1/tokens", CreateToken, "token").audited(Some(AuditLevel::Writes)),
        admin("DELETE", "/v1/nodes/", ForgetNode),
        admin("PUT", "/v1/drains/", BeginDrain),
        admin("DELETE", "/v1/drains/", EndDrain),
        admin("POST", "/v1/accept-clocks", AcceptClocks).with_query(),
        admin("POST", "/v1/repair/pause", PauseRepair),
        admin("POST", "/v1/repair/resume", ResumeRepair),
        admin("PUT", "/v1/formats/", RequireFormat),
        admin("POST", "/v1/maintenance", Maintain).alone(),
        admin("POST", "/v1/maintenance/pieces", CollectPieces),
        admin("POST", "/v1/maintenance/audit", AuditPieces),
        admin("POST", "/v1/maintenance/stray", ReadStray).alone(),
    ]
};

impl Route {
    const fn by(self, role: Role) -> Self {
        Self { role, ..self }
    }

    const fn audited(self, audit: Option<AuditLevel>) -> Self {
        Self { audit, ..self }
    }

    const fn body(self, body_bytes: usize) -> Self {
        Self { body_bytes, ..self }
    }

    const fn with_query(self) -> Self {
        Self { takes_query: true, ..self }
    }

    const fn with_token(self) -> Self {
        Self { takes_token: true, ..self }
    }

    const fn alone(self) -> Self {
        Self { works_alone: true, ..self }
    }

    pub(crate) fn find(method: &Method, path: &str) -> Option<&'static Self> {
        ROUTES.iter().find(|route| route.method == method && route.has(path))
    }

    pub(crate) fn admit(&self, grant: &Grant) -> Result<(), AccessError> {
        if !self.takes_token {
            grant.require_access_key()?;
        }
        if self.handler == Handler::Patch {
            grant.require(Role::ReadOnly)?;
        }
        if self.handler == Handler::Routes && grant.require(Role::ReadWrite).is_ok() {
            return Ok(());
        }
        grant.require(self.role)
    }

    fn has(&self, path: &str) -> bool {
        path.strip_prefix(self.path).is_some_and(|name| name.is_empty() || self.path.ends_with('/'))
    }

    /// Whether it only shows data, whatever its method.
    pub(crate) fn reads(&self) -> bool {
        self.role == Role::ReadOnly || self.method == "GET"
    }
}

/// For a request that has no route.
pub(crate) fn refusal(path: &str) -> Failure {
    match Vec::from_iter(ROUTES.iter().filter(|route| route.has(path)).map(|route| route.method)).join(", ") {
        none if none.is_empty() => {
            Failure::new(StatusCode::NOT_FOUND, "no_such_path", "no such path; keys are under /v1/kv/")
        }
        allowed => Failure::method(&allowed),
    }
}
