//! The threads that do the work: one runtime for each process.
//!
//! A forked child inherits none of its parent's threads, but it does inherit their locks in whatever state
//! they were. So it starts a runtime of its own, and neither uses nor drops what belongs to the parent's.

use std::process;
use std::sync::{Mutex, PoisonError};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

/// One Python thread cannot take results faster than this many verify them.
const THREADS: usize = 4;

/// This process's runtime, which is never shut down. The GIL keeps a fork from coming while the lock is held.
pub fn runtime(_: Python<'_>) -> PyResult<&'static Runtime> {
    static CURRENT: Mutex<Option<(u32, &Runtime)>> = Mutex::new(None);
    let mut current = CURRENT.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some((_, runtime)) = current.filter(|(owner, _)| *owner == process::id()) {
        return Ok(runtime);
    }
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(THREADS).thread_name("tidelog").enable_all().build()?;
    Ok(current.insert((process::id(), Box::leak(runtime.into()))).1)
}

/// A value that only the process which made it may touch.
pub struct ProcessLocal<T> {
    owner: u32,
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { owner: process::id(), value: Some(value) }
    }

    pub fn get(&self) -> PyResult<&T> {
        let why = "this was made before a fork, and works only in the parent process; \
                   make a new Client in the child";
        let value = self.value.as_ref().filter(|_| self.owner == process::id());
        value.ok_or_else(|| PyRuntimeError::new_err(why))
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.owner != process::id() {
            std::mem::forget(self.value.take());
        }
    }
}
