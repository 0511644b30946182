//! Makes the files that a secured cluster needs. It prints their places, never their contents.

use crate::output::say;
use anyhow::Result;
use oncekv_access::Credentials;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Options {
    /// Where to keep them. Give it again later to add nodes to the same cluster
    dir: PathBuf,
    /// Each node's DNS name or IP address, and any others that it is reached by
    #[arg(required_unless_present = "renew", value_name = "HOST[,ALIAS]...")]
    nodes: Vec<String>,
    /// Give these nodes, or all in DIR, new certificates for the names and keys that they have
    #[arg(long)]
    renew: bool,
}

impl Options {
    pub fn run(self, json: bool) -> Result<()> {
        if self.renew {
            let files = oncekv_host::renew_certificates(&self.dir, &self.nodes)?;
            if json {
                return say(serde_json::json!({ "renewed": files }));
            }
            say("Copy each of these over its node's `tls.cert`. The node takes it up with no restart:")?;
            return files.iter().try_for_each(|file| say(format_args!("  {}", file.display())));
        }
        let folders = oncekv_host::make_secrets(&self.dir, &self.nodes, &Credentials::generate().expose_token())?;
        let [ca, ca_key, admin_key] = ["ca.crt", "ca.key", "admin.key"].map(|name| self.dir.join(name));
        if json {
            return say(serde_json::json!({ "nodes": folders, "ca": ca, "admin_key": admin_key }));
        }
        say("Copy each of these folders to its node:")?;
        folders.iter().try_for_each(|folder| say(format_args!("  {}", folder.display())))?;
        say(format_args!("Keep {} off the nodes: whoever has it can make more of them.", ca_key.display()))?;
        say(format_args!("Give client commands: --ca {} --token-file {}", ca.display(), admin_key.display()))
    }
}
