//! Placement against a model cluster.

mod balance;
mod load;
mod model;
mod repair;
mod reports;
mod stand_ins;
