//! The options that every client command takes. A token is never an argument, so it never shows in a process list.

use crate::output;
use anyhow::{Context, Result, ensure};
use oncekv_access::Credentials;
use oncekv_client::{Builder, Client, Error, Method};
use oncekv_service::{ClusterStatus, Request, Response};
use oncekv_types::Format;
use serde::Serialize;
use std::{fmt::Display, fs, path::PathBuf, time::Duration};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Options of client commands", next_display_order = 100)]
pub struct Options {
    /// Any node; several may be given, with commas
    #[arg(long, global = true, env = "ONCEKV_ENDPOINT", value_name = "URL", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:7400")]
    endpoint: Vec<String>,
    /// A file with an access token. ONCEKV_TOKEN may hold the token itself
    #[arg(long, global = true, env = "ONCEKV_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The certificate authority to trust, in place of the system's
    #[arg(long, global = true, env = "ONCEKV_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
    /// The zone that this machine is in; reads and puts go to the replicas there
    #[arg(long, global = true, env = "ONCEKV_ZONE", value_name = "ZONE")]
    client_zone: Option<String>,
    /// How long to keep trying each request
    #[arg(long, global = true, default_value = "10s", value_name = "TIME")]
    timeout: humantime::Duration,
    /// Speak only HTTP/1.1, with a connection for each open request, as other clients do
    #[arg(long, global = true, env = "ONCEKV_PLAIN_HTTP")]
    plain_http: bool,
    /// Print JSON, one value a line
    #[arg(long, global = true)]
    pub json: bool,
    #[arg(skip)]
    is_bulk: bool,
}

/// A cluster, and how to print what it says.
#[derive(Clone)]
pub struct Cluster {
    pub client: Client,
    /// The file that `--ca` names.
    pub ca: Option<PathBuf>,
    pub json: bool,
    options: Options,
}

impl Options {
    pub fn connect(&self) -> Result<Cluster> {
        Ok(Cluster { client: self.builder()?.build()?, ca: self.ca.clone(), json: self.json, options: self.clone() })
    }

    /// For a command whose requests should get only what others leave.
    pub fn connect_as_bulk(&self) -> Result<Cluster> {
        Self { is_bulk: true, ..self.clone() }.connect()
    }

    fn token(&self) -> Result<Option<String>> {
        match &self.token_file {
            Some(path) => Ok(Some(Credentials::read_bearer_token(path)?)),
            None => Ok(std::env::var("ONCEKV_TOKEN").ok().map(|token| token.trim().into())),
        }
    }

    fn builder(&self) -> Result<Builder> {
        let first = Client::builder(&self.endpoint[0]).timeout(*self.timeout);
        let mut builder = self.endpoint[1..].iter().fold(first, |builder, url| builder.endpoint(url));
        if let Some(token) = self.token()? {
            builder = builder.token(&token);
        }
        if let Some(path) = &self.ca {
            builder = builder.ca_pem(fs::read(path).context(path.display().to_string())?);
        }
        builder = self.client_zone.as_deref().into_iter().fold(builder, Builder::zone);
        builder = if self.plain_http { builder.plain_http() } else { builder };
        Ok(if self.is_bulk { builder.bulk() } else { builder })
    }
}

impl Cluster {
    /// Whatever answers at that URL, with the same credentials.
    pub fn at(&self, url: &str, timeout: Duration) -> Result<Self> {
        Options { endpoint: vec![url.into()], timeout: timeout.into(), ..self.options.clone() }.connect()
    }

    /// Another cluster. A token or an authority that is not given is this one's.
    pub fn other_site(&self, endpoint: Vec<String>, token_file: Option<PathBuf>, ca: Option<PathBuf>) -> Result<Self> {
        let own = self.options.clone();
        Options { endpoint, token_file: token_file.or(own.token_file.clone()), ca: ca.or(own.ca.clone()), ..own }
            .connect()
    }

    /// For another client with the same settings.
    pub fn builder(&self) -> Result<Builder> {
        self.options.builder()
    }

    pub fn token(&self) -> Result<Option<String>> {
        self.options.token()
    }

    /// As they were given.
    pub fn endpoints(&self) -> &[String] {
        &self.options.endpoint
    }

    pub fn timeout(&self) -> Duration {
        *self.options.timeout
    }

    /// Prints a result, for programs or for people.
    pub fn report(&self, json: impl Serialize, text: impl Display) -> Result<()> {
        if self.json { output::say(serde_json::to_string(&json)?) } else { output::say(text) }
    }

    pub async fn call(&self, method: Method, path: &str) -> Result<(), Error> {
        self.client.call_json(method, path, None::<&()>).await
    }

    /// Fails for a cluster that has not finished format 7. Its nodes check less, and say less of what they store.
    pub async fn status(&self) -> Result<ClusterStatus> {
        let status = self.client.status().await?;
        ensure!(
            status.nodes.iter().all(|node| !node.up || node.metrics.formats.active >= Format::OLDEST),
            "the cluster is in a format before 7, so use the `oncekv` command of its own release; see docs/upgrades.md"
        );
        Ok(status)
    }

    pub async fn maintain(&self, request: Request) -> Result<Response, Error> {
        self.client.call_json(Method::POST, "/v1/maintenance", Some(&request)).await
    }
}
