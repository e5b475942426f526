//! `tidelog._native`: the client library, for the Python package in clients/python.
//!
//! The library chooses validators, retries and verifies. This adds what the package promises beyond that:
//! one `timeout` for every call, results in order, and TLS by an `ssl.SSLContext`.
//!
//! All work runs on a runtime whose threads never enter Python. A Python thread only waits for a result,
//! without the GIL. So nothing here can deadlock with the interpreter, or hold up its exit.

mod client;
mod failure;
mod patience;
mod reads;
mod results;
mod runtime;
mod stream;
mod tls;

#[pyo3::pymodule]
mod _native {
    use pyo3::exceptions::PyImportError;
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{
        client::Client,
        failure::Failure,
        results::Results,
        stream::{Intake, Run},
        tls::{TlsJob, TlsJobs},
    };

    #[pymodule_init]
    fn init(_module: &Bound<'_, PyModule>) -> PyResult<()> {
        let why = "it was built so that a panic would end the interpreter; use `--profile python`";
        if cfg!(panic = "unwind") { Ok(()) } else { Err(PyImportError::new_err(why)) }
    }
}
