//! The store by itself. The simulator's stories add crashes, faults and peers.

mod annexes;
mod bays;
mod blobs;
mod drives;
mod index_room;
mod opening;
mod priming;
mod rig;
mod salvage;
mod seal;
mod shared;
mod small;
mod space;
