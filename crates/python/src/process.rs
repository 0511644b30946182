//! Makes a fork safe. A child has none of its parent's threads, and shares its sockets, so it must touch nothing of that one's.

use pyo3::{exceptions::PyRuntimeError, prelude::*};
use std::{
    cell::Cell,
    process,
    sync::{Mutex, RwLockWriteGuard},
};
use tokio::runtime::{Builder, Runtime};

/// Python itself keeps about one core busy, and these do less for each request.
const THREADS: usize = 2;

pub struct Process {
    id: u32,
    pub runtime: Runtime,
}

impl Process {
    /// Python forks only while no other thread is attached, so no child finds the lock held.
    pub fn this(_: Python<'_>) -> PyResult<&'static Self> {
        static LATEST: Mutex<Option<&Process>> = Mutex::new(None);
        let mut latest = LATEST.lock().expect("nothing panics under this lock");
        if let Some(this) = latest.filter(|it| it.id == process::id()) {
            return Ok(this);
        }
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).thread_name("oncekv").enable_all().build()?;
        Ok(latest.insert(Box::leak(Self { id: process::id(), runtime }.into())))
    }
}

thread_local! {
    static PAUSED: Cell<Option<RwLockWriteGuard<'static, ()>>> = const { Cell::new(None) };
}

#[pyfunction]
pub fn before_fork(py: Python<'_>) {
    py.detach(|| PAUSED.set(Some(oncekv_client::pause_lookups())));
}

#[pyfunction]
pub fn after_fork() {
    PAUSED.set(None);
}

/// What only the process that made it may use, or drop.
pub struct Local<T> {
    process: u32,
    value: Option<T>,
}

impl<T> Local<T> {
    pub fn new(value: T) -> Self {
        Self { process: process::id(), value: Some(value) }
    }

    pub fn get(&self) -> PyResult<&T> {
        let own = self.value.as_ref().filter(|_| self.process == process::id());
        own.ok_or_else(|| PyRuntimeError::new_err("this began before a fork; begin it again"))
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        std::mem::forget(self.value.take_if(|_| self.process != process::id()));
    }
}
