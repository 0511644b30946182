//! A *stray* is a moved value that a node has kept, and that a forced recovery has left with no name.

use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Key, Stamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Stray {
    /// It is the same on each node that has it.
    #[n(0)]
    pub id: Key,
    #[n(1)]
    pub old_name: Key,
    /// Of the move that the recovery has lost.
    #[n(2)]
    pub new_name: Key,
    /// Whether that is known to have moved this very value. If not, the new name may be a stranger's.
    #[n(3)]
    pub is_certain: bool,
    /// Of that move.
    #[n(4)]
    pub stamp: Stamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Strays {
    #[n(0)]
    pub found: Vec<Stray>,
    /// How many more there may be, as some range doesn't answer.
    #[n(1)]
    pub undecided: u64,
    #[n(2)]
    pub next: Option<Key>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum StrayStep {
    /// `Strays`, from this id on. All that was done to the node's strays before the first page is durable.
    #[n(0)]
    List {
        #[n(0)]
        from: Key,
        #[n(1)]
        only_large: bool,
    },
    /// `Done` if the name now has the value, which the node then lets go. `Written` with a failed condition if it has another.
    #[n(1)]
    Give {
        #[n(0)]
        id: Key,
        #[n(1)]
        name: Key,
    },
    /// `Found`, or `Absent`. As JSON, that has none of the value's bytes.
    #[n(2)]
    Read(#[n(0)] Key),
    /// `Done`. **Loses the value.**
    #[n(3)]
    Drop(#[n(0)] Key),
}
