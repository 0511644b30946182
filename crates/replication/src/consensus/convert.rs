//! Between our messages and the `raft` crate's. Nothing from the network reaches its protobuf parser.

use super::memory::raft_entry;
use oncekv_types::{LogIndex, Position, Term};
use oncekv_wire::{Body, Entry};
use raft::{
    CAMPAIGN_TRANSFER,
    eraftpb::{Message, MessageType::*},
};

/// `None` for messages that Raft has no part in.
pub fn to_raft(from: u64, to: u64, term: Term, body: Body) -> Option<Message> {
    let mut message = Message { from, to, term: term.0, ..Message::default() };
    match body {
        Body::Append { after, commit, entries } => {
            let numbered = entries.into_iter().zip(after.index.following());
            message.entries = numbered
                .map(|(entry, index)| raft_entry(Position { term: entry.term, index }, entry.command))
                .collect();
            (message.msg_type, message.log_term, message.index, message.commit) =
                (MsgAppend, after.term.0, after.index.0, commit.0);
        }
        Body::Appended { index, rejected } => {
            let hint = rejected.unwrap_or_default();
            (message.msg_type, message.index, message.reject) = (MsgAppendResponse, index.0, rejected.is_some());
            (message.log_term, message.reject_hint) = (hint.term.0, hint.index.0);
        }
        // The commit index stays out of it: Raft would take it on trust, and this log may have gone back in time.
        Body::Heartbeat { .. } => message.msg_type = MsgHeartbeat,
        Body::HeartbeatReply { .. } => message.msg_type = MsgHeartbeatResponse,
        Body::Vote { pre, handover, last, commit } => {
            message.msg_type = if pre { MsgRequestPreVote } else { MsgRequestVote };
            message.context = if handover { CAMPAIGN_TRANSFER.into() } else { Default::default() };
            (message.log_term, message.index) = (last.term.0, last.index.0);
            (message.commit_term, message.commit) = (commit.term.0, commit.index.0);
        }
        Body::Voted { pre, granted, commit } => {
            message.msg_type = if pre { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse };
            (message.reject, message.commit_term, message.commit) = (!granted, commit.term.0, commit.index.0);
        }
        Body::TakeOver => message.msg_type = MsgTimeoutNow,
        Body::Resign
        | Body::Inquire { .. }
        | Body::InquireReply { .. }
        | Body::Gone
        | Body::Fenced
        | Body::AskRelay { .. } => return None,
    }
    Some(message)
}

/// `None` for Raft's own heartbeat replies, as ours say more.
pub fn from_raft(message: Message) -> Option<Body> {
    let position = Position { term: Term(message.log_term), index: LogIndex(message.index) };
    let commit = Position { term: Term(message.commit_term), index: LogIndex(message.commit) };
    Some(match message.msg_type {
        MsgAppend => {
            let entries = message.entries.into_iter().map(|entry| Entry {
                term: Term(entry.term),
                command: entry.data,
                value: None,
                kept: false,
                moved: None,
            });
            Body::Append { after: position, commit: LogIndex(message.commit), entries: entries.collect() }
        }
        MsgAppendResponse => {
            let hint = Position { index: LogIndex(message.reject_hint), ..position };
            Body::Appended { index: LogIndex(message.index), rejected: message.reject.then_some(hint) }
        }
        kind @ (MsgRequestPreVote | MsgRequestVote) => {
            let handover = message.context == CAMPAIGN_TRANSFER;
            Body::Vote { pre: kind == MsgRequestPreVote, handover, last: position, commit }
        }
        kind @ (MsgRequestPreVoteResponse | MsgRequestVoteResponse) => {
            Body::Voted { pre: kind == MsgRequestPreVoteResponse, granted: !message.reject, commit }
        }
        MsgTimeoutNow => Body::TakeOver,
        MsgHeartbeatResponse => return None,
        other => unreachable!("nothing makes Raft send {other:?}"),
    })
}
