//! A request that Python waits for, by blocking or through a callback.

use crate::process::{Local, Process};
use futures_util::{FutureExt, future::BoxFuture};
use oncekv_client::Error;
use pyo3::{IntoPyObjectExt, exceptions::PyValueError, import_exception, prelude::*};
use std::time::Duration;
use tokio_util::task::AbortOnDropHandle;

const SIGNALS_EVERY: Duration = Duration::from_millis(100);

import_exception!(oncekv._errors, ConditionFailed);
import_exception!(oncekv._errors, OutcomeUnknown);
import_exception!(oncekv._errors, PointGone);
import_exception!(oncekv._errors, Refused);
import_exception!(oncekv._errors, ScanBroken);
import_exception!(oncekv._errors, Unavailable);

type Answer = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// Nothing is sent until it is waited for or started. Dropping it withdraws it.
#[pyclass]
pub struct Call {
    request: std::sync::Mutex<Option<BoxFuture<'static, Answer>>>,
    task: Option<Local<AbortOnDropHandle<()>>>,
}

impl Call {
    pub fn new<T>(request: impl Future<Output = Result<T, Error>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let answer = |result: Result<T, Error>| -> Answer { Box::new(|py| result.map_err(exception)?.into_py_any(py)) };
        Self { request: Some(request.map(answer).boxed()).into(), task: None }
    }

    fn take(&mut self) -> BoxFuture<'static, Answer> {
        self.request.get_mut().ok().and_then(Option::take).expect("a call is made once")
    }
}

#[pymethods]
impl Call {
    /// Other threads run meanwhile, and Ctrl-C ends it.
    fn wait(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (mut request, runtime) = (self.take(), &Process::this(py)?.runtime);
        loop {
            match py.detach(|| runtime.block_on(async { tokio::time::timeout(SIGNALS_EVERY, &mut request).await })) {
                Ok(answer) => return answer(py),
                Err(_) => py.check_signals()?,
            }
        }
    }

    /// Another thread calls `done` with the result and the exception, of which one is `None`.
    fn start(&mut self, py: Python<'_>, done: Py<PyAny>) -> PyResult<()> {
        let Process { runtime, exit, .. } = Process::this(py)?;
        let unless_exiting = exit.guard();
        let tell = |answer: Answer| {
            let tell = move |py: Python<'_>| {
                let arguments = answer(py).map_or_else(|error| (None, Some(error)), |result| (Some(result), None));
                done.into_bound(py).call1(arguments).map(drop).unwrap_or_else(|error| error.write_unraisable(py, None));
            };
            // Python may be busy, and the other requests must not wait for it.
            tokio::task::spawn_blocking(|| unless_exiting(tell));
        };
        self.task = Some(Local::new(AbortOnDropHandle::new(runtime.spawn(self.take().map(tell)))));
        Ok(())
    }

    fn cancel(&mut self) {
        self.task = None;
    }
}

pub fn exception(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        _ if error.is_point_gone() => PointGone::new_err(message),
        Error::ConditionFailed { current } => ConditionFailed::new_err((message, None::<String>, current)),
        Error::BatchFailed { key, current } => ConditionFailed::new_err((message, key, current)),
        Error::Refused { status, code, .. } => Refused::new_err((message, status, code)),
        Error::Unavailable(_) => Unavailable::new_err(message),
        Error::ScanBroken(_) => ScanBroken::new_err(message),
        Error::Invalid(_) => PyValueError::new_err(message),
        _ => OutcomeUnknown::new_err(message),
    }
}
