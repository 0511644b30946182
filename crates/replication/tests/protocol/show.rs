//! The lines of a transcript. A position is written `term.index`.

use crate::node::Node;
use oncekv_replication::Command;
use oncekv_types::{Member, NodeId, Position, Role};
use oncekv_wire::{Body, GroupMessage};

pub fn position(Position { term, index }: Position) -> String {
    format!("{term}.{index}")
}

fn members(members: &[Member]) -> String {
    let member = |member: &Member| match member.role {
        Role::Voter => format!("n{}", member.node),
        Role::Learner { .. } => format!("n{} (Learner)", member.node),
        role => format!("n{} ({role:?})", member.node),
    };
    members.iter().map(member).collect::<Vec<_>>().join(", ")
}

pub fn commit(leader: NodeId, at: Position, command: &Command) -> String {
    match command {
        Command::Reconfigure { members: new, .. } => format!("n{leader} commits {}: {}", position(at), members(new)),
        _ => format!("n{leader} commits {}: the put", position(at)),
    }
}

pub fn status(id: NodeId, node: &Node) -> Option<String> {
    let group = node.group.as_ref()?;
    let awaited = Some(group.awaited()).filter(|awaited| !awaited.is_empty());
    let role = match group.leader() {
        _ if group.may_have_lost_commits() => "waits for an operator".into(),
        _ if group.is_in_doubt() => {
            awaited.map_or("in doubt".into(), |it| format!("in doubt, awaits {}", members(&it)))
        }
        _ if group.is_leader() => "leads".into(),
        Some(leader) => format!("follows n{leader}"),
        None => "has no leader".into(),
    };
    let floor = Some(group.ballot().floor).filter(|&floor| floor > group.last());
    let floor = floor.map_or(String::new(), |floor| format!(", floor {}", position(floor)));
    let gap = if group.has_gap() { ", with a gap" } else { "" };
    Some(format!("n{id}: {role}; term {}, log to {}{floor}{gap}", group.term(), position(group.last())))
}

pub fn message(from: NodeId, to: NodeId, message: &GroupMessage) -> String {
    let (term, pre) = (message.term, |pre: &bool| if *pre { "pre-vote" } else { "vote" });
    let text = match &message.body {
        Body::Append { after, entries, .. } => format!("append {} after {}", entries.len(), position(*after)),
        Body::Appended { index, rejected: None } => format!("appended to {index}"),
        Body::Appended { index, .. } => format!("can't append after {index}"),
        Body::Heartbeat { commit, .. } => format!("heartbeat, commit {}", position(*commit)),
        Body::HeartbeatReply { state, .. } => format!("heartbeat reply: {state:?}"),
        Body::Vote { pre: is_pre, last, .. } => {
            format!("{} for me in term {term}? log to {}", pre(is_pre), position(*last))
        }
        Body::Voted { pre: is_pre, granted, .. } => {
            format!("{} {}", pre(is_pre), if *granted { "granted" } else { "refused" })
        }
        Body::TakeOver => "take over".into(),
        Body::Resign => format!("I have resigned from term {term}"),
        Body::Inquire { .. } => "inquiry".into(),
        Body::InquireReply { log, .. } => format!("inquiry reply: term {term}, log to {}", position(log.last)),
        Body::AskRelay { after } => format!("relay what follows {}", position(*after)),
        Body::Gone => "gone".into(),
        Body::Fenced => "you are fenced".into(),
    };
    format!("n{from} -> n{to}: {text}")
}
