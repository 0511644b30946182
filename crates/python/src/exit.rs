//! Keeps our threads out of Python while it shuts down. It ends any thread that it then finds there, which aborts the process.

use pyo3::prelude::*;
use std::sync::{
    RwLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

#[derive(Default)]
pub struct Exit {
    has_begun: AtomicBool,
    /// Each callback reads this while it runs.
    callbacks: RwLock<()>,
}

impl Exit {
    /// For a call that starts now. Its callback is skipped if the exit begins meanwhile. One that starts later is from
    /// another exit handler, which waits for it.
    pub fn guard<F: FnOnce(Python<'_>)>(&'static self) -> impl FnOnce(F) + use<F> {
        let had_begun = self.has_begun.load(SeqCst);
        move |callback| {
            let _running = self.callbacks.read();
            if self.has_begun.load(SeqCst) == had_begun {
                Python::try_attach(callback);
            }
        }
    }

    /// Returns once no callback runs.
    pub fn begin(&self, py: Python<'_>) {
        self.has_begun.store(true, SeqCst);
        py.detach(|| drop(self.callbacks.write()));
    }
}
