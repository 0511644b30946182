//! A request that Python waits for, by blocking or through an [`Inbox`].

use crate::{
    inbox::Inbox,
    process::{Local, Process},
};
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

pub type Answer = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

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

    /// Its answer goes to the inbox, under that number.
    fn start(&mut self, py: Python<'_>, inbox: &Inbox, number: u64) -> PyResult<()> {
        let (runtime, tell) = (&Process::this(py)?.runtime, inbox.sender(number)?);
        self.task = Some(Local::new(AbortOnDropHandle::new(runtime.spawn(self.take().map(tell)))));
        Ok(())
    }

    fn cancel(&mut self) {
        self.task = None;
    }
}

/// See [`warm_up`](crate::client::warm_up).
pub fn import_exceptions(py: Python<'_>) {
    let _all = [
        py.get_type::<ConditionFailed>(),
        py.get_type::<OutcomeUnknown>(),
        py.get_type::<PointGone>(),
        py.get_type::<Refused>(),
        py.get_type::<ScanBroken>(),
        py.get_type::<Unavailable>(),
        py.get_type::<pyo3::panic::PanicException>(),
    ];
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
