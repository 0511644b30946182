//! The keys and folders that get the most requests. Only admins may see them.

use crate::ClusterStatus;
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Load {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub reads_per_second: f32,
    #[n(2)]
    pub writes_per_second: f32,
    #[n(3)]
    pub written_bytes_per_second: f32,
}

/// Both lists have the busiest first. A folder's load includes that of its subfolders.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Top {
    #[n(0)]
    pub keys: Vec<Load>,
    #[n(1)]
    pub folders: Vec<Load>,
}

impl Load {
    pub fn requests_per_second(&self) -> f32 {
        self.reads_per_second + self.writes_per_second
    }

    pub fn add(&mut self, other: &Self) {
        self.reads_per_second += other.reads_per_second;
        self.writes_per_second += other.writes_per_second;
        self.written_bytes_per_second += other.written_bytes_per_second;
    }

    /// The loads of each name together, the busiest first. Of two that are alike, a folder comes before what is in it.
    pub fn sum<'a>(loads: impl IntoIterator<Item = (&'a str, &'a Self)>, least_per_second: f32) -> Vec<Self> {
        let mut sums = BTreeMap::<&str, Self>::new();
        loads.into_iter().for_each(|(name, load)| sums.entry(name).or_default().add(load));
        let busy = sums.into_iter().filter(|(_, sum)| sum.requests_per_second() >= least_per_second);
        let mut busy = Vec::from_iter(busy.map(|(name, sum)| Self { name: name.into(), ..sum }));
        busy.sort_by(|one, other| other.requests_per_second().total_cmp(&one.requests_per_second()));
        busy
    }
}

impl ClusterStatus {
    /// Over the nodes that are up.
    pub fn top(&self) -> Top {
        let tops = self.nodes.iter().filter(|node| node.up).filter_map(|node| node.metrics.front_ends.top.as_ref());
        let sum = |list: fn(&Top) -> &Vec<Load>| Load::sum(tops.clone().flat_map(list).map(|it| (&*it.name, it)), 0.0);
        Top { keys: sum(|top| &top.keys), folders: sum(|top| &top.folders) }
    }
}
