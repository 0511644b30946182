//! Placement against a model cluster.

mod balance;
mod full_size;
mod load;
mod model;
mod repair;
mod reports;
mod rest;
mod splits;
mod stand_ins;
