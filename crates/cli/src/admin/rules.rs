//! `rule`: what the keys under a prefix keep of their past, and when they expire.

use crate::{bad_command_line, connect::Cluster, output::table};
use anyhow::{Result, ensure};
use oncekv_api::RuleList;
use oncekv_client::{History, Method, Period, Rule};
use serde_json::json;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set a prefix's rule, in place of any that it has. One with no options exempts it from a shorter prefix's
    Set {
        #[command(flatten)]
        keys: Keys,
        /// Keep the values that are overwritten or deleted
        #[arg(long)]
        history: bool,
        /// Keep only the last value of each such period, such as `10m`. It implies --history
        #[arg(long, value_name = "TIME")]
        every: Option<Period>,
        /// Keep a value for this long after it was replaced, such as `30d`. It implies --history [default: for good]
        #[arg(long = "for", value_name = "TIME")]
        keep_for: Option<Period>,
        /// Delete a key this long after its last write. Values from before the rule stay
        #[arg(long, value_name = "TIME")]
        expire: Option<Period>,
    },
    /// List the rules that bear on the keys under a prefix
    Show {
        /// All rules if it is left out
        #[arg(default_value = "", hide_default_value = true)]
        prefix: String,
    },
    /// Remove a prefix's rule. Its keys and their kept versions then come under a shorter prefix's, if any
    Remove {
        #[command(flatten)]
        keys: Keys,
    },
    /// Let rules, lifecycles, access keys, policies and CORS rules act again, after `recover`. Check them first
    Confirm,
    /// Let expiry catch up with the nodes' clocks, after a time in which all were down. Check the clocks first
    AcceptClocks {
        /// Follow a leap of the clocks too. Keys and versions from before it then go that much too early
        #[arg(long)]
        early: bool,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Keys {
    prefix: Option<String>,
    /// The rule for every key in the store
    #[arg(long)]
    all: bool,
}

impl Keys {
    fn prefix(self) -> Result<String> {
        // As when a script's variable is not set.
        ensure!(self.prefix.as_deref() != Some(""), bad_command_line("the prefix is empty; for every key, give --all"));
        Ok(self.prefix.unwrap_or_default())
    }
}

impl Command {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        match self {
            Self::Set { keys, history, every, keep_for, expire } => {
                let history = (history || every.is_some() || keep_for.is_some()).then_some(History { every, keep_for });
                let (prefix, rule) = (keys.prefix()?, Rule { history, expire });
                cluster.client.set_rule(&prefix, &rule).await?;
                show(cluster, RuleList { rules: [(prefix, rule)].into(), copies: [].into() })
            }
            Self::Show { prefix } => {
                let RuleList { mut rules, mut copies } =
                    cluster.client.call_json(Method::GET, "/v1/rules?copies=true", None::<&()>).await?;
                copies.retain(|own, _| own.starts_with(&prefix) || prefix.starts_with(own));
                let longest = rules.keys().rfind(|own| prefix.starts_with(*own)).cloned();
                rules.retain(|own, _| own.starts_with(&prefix) || Some(own) == longest.as_ref());
                show(cluster, RuleList { rules, copies })
            }
            Self::AcceptClocks { early } => {
                cluster.call(Method::POST, &format!("/v1/accept-clocks?early={early}")).await?;
                cluster.report(json!({ "accepted": true }), "Keys and versions expire by the nodes' clocks")
            }
            Self::Confirm => {
                cluster.call(Method::POST, "/v1/confirm-rules").await?;
                cluster.report(json!({ "confirmed": true }), "The rules, access keys and policies are in force")
            }
            Self::Remove { keys } => {
                let prefix = keys.prefix()?;
                cluster.client.remove_rule(&prefix).await?;
                cluster.report(json!({ "removed": prefix }), format_args!("{prefix:?} now has no rule of its own"))
            }
        }
    }
}

fn show(cluster: &Cluster, list: RuleList) -> Result<()> {
    let rules = table(["PREFIX", "KEEPS", "FOR", "EXPIRES"], 4, list.rules.iter().map(row));
    let lines = Vec::from_iter([rules].into_iter().chain(list.copies.iter().map(describe_copy)));
    cluster.report(&list, lines.join("\n"))
}

pub fn describe_copy((prefix, source): (&String, &String)) -> String {
    format!("{prefix:?} is a copy of {source}: it takes no writes and follows no rules until it is promoted")
}

fn row((prefix, rule): (&String, &Rule)) -> [String; 4] {
    let (keeps, time) = match rule.history {
        None => ("nothing".into(), String::new()),
        Some(History { every, keep_for }) => (
            every.map_or("all".into(), |every| format!("one every {every}")),
            keep_for.map_or("good".into(), String::from),
        ),
    };
    [format!("{prefix:?}"), keeps, time, rule.expire.map_or("never".into(), |time| format!("after {time}"))]
}
