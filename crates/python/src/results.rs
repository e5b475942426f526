//! Handing what a task produces to a Python thread.

use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::runtime::{ProcessLocal, runtime};

/// How soon Ctrl-C is noticed.
const SIGNALS_EVERY: Duration = Duration::from_millis(100);

/// A result that becomes a Python object on the thread that takes it.
type Item = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// A task's end of its [`Results`].
#[derive(Clone)]
pub struct Outlet {
    items: mpsc::Sender<Item>,
    counts: watch::Sender<Counts>,
}

/// How many results have been sent, received, and asked for.
#[derive(Default)]
struct Counts {
    sent: u64,
    received: u64,
    asked: u64,
}

impl Outlet {
    /// Waits until the result before this one has been taken.
    pub async fn give(&self, result: impl for<'py> IntoPyObject<'py> + Send + 'static) {
        self.send(Box::new(|py| pyo3::IntoPyObjectExt::into_py_any(result, py))).await;
    }

    /// Waits until Python has taken all results so far, and wants another.
    pub async fn wait_until_asked(&self) {
        drop(self.counts.subscribe().wait_for(|it| it.asked > it.sent).await);
    }

    async fn send(&self, item: Item) {
        self.counts.send_modify(|it| it.sent += 1);
        // If nobody listens, the task is being aborted.
        let _ = self.items.send(item).await;
    }
}

/// An iterator over the results of a task. Closing or dropping it ends the task.
#[pyclass(frozen, generic, module = "tidelog._native")]
pub struct Results(ProcessLocal<Task>);

struct Task {
    items: Mutex<mpsc::Receiver<Item>>,
    counts: watch::Sender<Counts>,
    handle: AbortHandle,
}

impl Drop for Task {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

impl Results {
    /// Starts `work`. Its error, or its panic, is raised after the results that it has given.
    pub fn of<F>(py: Python<'_>, work: impl FnOnce(Outlet) -> F) -> PyResult<Self>
    where
        F: Future<Output = PyResult<()>> + Send + 'static,
    {
        let (sender, items) = mpsc::channel(1);
        let counts = watch::Sender::default();
        let outlet = Outlet { items: sender, counts: counts.clone() };
        let work = AssertUnwindSafe(work(outlet.clone())).catch_unwind();
        let task = runtime(py)?.spawn(async move {
            let bug = "a bug in Tidelog has ended this call; report the panic that is on stderr";
            if let Err(error) = work.await.unwrap_or_else(|_| Err(PyRuntimeError::new_err(bug))) {
                outlet.send(Box::new(|_| Err(error))).await;
            }
        });
        Ok(Self(ProcessLocal::new(Task {
            items: items.into(),
            counts,
            handle: task.abort_handle(),
        })))
    }
}

#[pymethods]
impl Results {
    fn __iter__(this: Bound<'_, Self>) -> Bound<'_, Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        loop {
            let (task, runtime) = (self.0.get()?, runtime(py)?);
            let next = async {
                let mut items = task.items.lock().await;
                task.counts.send_modify(|it| it.asked = it.received + 1);
                items.recv().await.inspect(|_| task.counts.send_modify(|it| it.received += 1))
            };
            match py.detach(|| runtime.block_on(async { timeout(SIGNALS_EVERY, next).await })) {
                Ok(item) => return item.map(|it| it(py)).transpose(),
                Err(_) => py.check_signals()?,
            }
        }
    }

    fn close(&self) {
        if let Ok(task) = self.0.get() {
            task.handle.abort();
        }
    }
}

/// Becomes Python's `bytes`.
pub struct Data(pub Bytes);

impl<'py> IntoPyObject<'py> for Data {
    type Target = PyBytes;
    type Output = Bound<'py, PyBytes>;
    type Error = Infallible;

    fn into_pyobject(self, py: Python<'py>) -> Result<Self::Output, Infallible> {
        Ok(PyBytes::new(py, &self.0))
    }
}
