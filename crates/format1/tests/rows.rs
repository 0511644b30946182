//! `rows.hex` has index rows as release 0.1.0's own types encoded them: each kind of command, role, merge and outcome,
//! which a sample folder holds only by luck. It never changes.

use oncekv_format1::{Entry, Row};
use oncekv_replication::{Ballot, Proposal};
use oncekv_types::format;

fn describe(entry: &Entry) -> String {
    let value = entry.value.as_ref().map(|value| (value.version, value.fingerprint));
    format!("{:?} {:?} {value:?}", entry.position, Proposal::check(&entry.command).unwrap())
}

#[test]
fn every_kind_of_row_keeps_its_meaning() {
    let mut lines = Vec::new();
    for line in include_str!("rows.hex").lines() {
        let (key, value) = line.split_once(' ').unwrap();
        match Row::parse(&hex::decode(key).unwrap(), &hex::decode(value).unwrap()).unwrap().unwrap() {
            Row::Log(range, log) => {
                lines.push(format!("{range} {} {:?}", log.commit, format::decode::<Ballot>(&log.ballot).unwrap()));
                lines.extend(log.entries.iter().map(describe));
            }
            Row::Spares(spares) => lines.extend(spares.iter().map(describe)),
            Row::Peer(info, epoch) => lines.push(format!("{info:?} {epoch}")),
            Row::Replica(replica) => lines.push(format!("{replica:?}")),
            Row::Tombstone(range, least_next) => lines.push(format!("{range} {least_next}")),
            Row::Receipt(key, receipt) => lines.push(format!("{key:?} {receipt:?}")),
            Row::Checkpoint(_) | Row::Item { .. } => unreachable!("every sample folder has these"),
        }
    }
    insta::assert_snapshot!(lines.join("\n"));
}
