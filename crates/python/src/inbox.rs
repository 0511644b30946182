//! Takes answers to an event loop, which a socket wakes.
//!
//! Invariant: no thread of ours enters Python. One that did could be ended there as Python shuts down, or hold a lock at a fork.

use crate::{call::Answer, process::Local};
use pyo3::prelude::*;
use std::{
    io::{Read, Write},
    os::{
        fd::{AsRawFd, RawFd},
        unix::net::UnixStream,
    },
    sync::{Arc, Mutex},
};

#[pyclass(frozen)]
pub struct Inbox(Local<Arc<Shared>>);

struct Shared {
    /// Each with its call's number. The socket holds one byte while there are any.
    answers: Mutex<Vec<(u64, Answer)>>,
    writer: UnixStream,
    reader: UnixStream,
}

/// A call's number, and its result or its exception.
type Settled = (u64, Option<Py<PyAny>>, Option<PyErr>);

impl Inbox {
    pub fn sender(&self, number: u64) -> PyResult<impl FnOnce(Answer) + use<>> {
        let shared = self.0.get()?.clone();
        Ok(move |answer| {
            let mut answers = shared.answers.lock().expect("nothing panics under this lock");
            if answers.is_empty() {
                (&shared.writer).write_all(&[0]).expect("the socket is open and empty");
            }
            answers.push((number, answer));
        })
    }
}

#[pymethods]
impl Inbox {
    #[new]
    fn new() -> PyResult<Self> {
        let (writer, reader) = UnixStream::pair()?;
        Ok(Self(Local::new(Shared { answers: Mutex::default(), writer, reader }.into())))
    }

    /// It can be read while there are answers to take.
    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.0.get()?.reader.as_raw_fd())
    }

    fn take(&self, py: Python<'_>) -> PyResult<Vec<Settled>> {
        let shared = self.0.get()?;
        let answers = std::mem::take(&mut *shared.answers.lock().expect("nothing panics under this lock"));
        if !answers.is_empty() {
            (&shared.reader).read_exact(&mut [0])?;
        }
        let settle = |(number, answer): (u64, Answer)| match answer(py) {
            Ok(result) => (number, Some(result), None),
            Err(error) => (number, None, Some(error)),
        };
        Ok(answers.into_iter().map(settle).collect())
    }
}
