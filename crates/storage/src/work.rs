//! A closure that runs off the node's loop.
//!
//! It must depend on nothing but what it has captured, such as bytes or a snapshot of the index. Its result is then
//! the same whenever and wherever it runs, so the server can use many cores while the simulator stays deterministic.

use std::{
    fmt,
    sync::{Arc, Mutex},
};

type Closure = Box<dyn FnOnce() + Send>;

#[derive(Clone)]
pub struct Work {
    closure: Arc<Mutex<Option<Closure>>>,
    /// How many it works on, if its time follows from that.
    pub bytes: Option<u64>,
}

/// Where a [`Work`] leaves its result.
pub struct Output<T>(Arc<Mutex<Option<T>>>);

impl Work {
    pub fn new<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> (Self, Output<T>) {
        let result = Arc::new(Mutex::new(None));
        let output = Output(result.clone());
        let closure = move || *result.lock().expect("only the closure holds it") = Some(work());
        (Self { closure: Arc::new(Mutex::new(Some(Box::new(closure)))), bytes: None }, output)
    }

    pub fn on_bytes(self, bytes: Option<u64>) -> Self {
        Self { bytes, ..self }
    }

    /// Does nothing the second time.
    pub fn run(&self) {
        let closure = self.closure.lock().expect("nothing panics under it").take();
        closure.into_iter().for_each(|closure| closure());
    }
}

impl<T> Output<T> {
    /// Call once its job has ended.
    pub fn take(self) -> T {
        self.0.lock().expect("the work has ended").take().expect("the work has run")
    }
}

impl fmt::Debug for Work {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Work")
    }
}
