//! The calls behind Python's `Client`. Each starts a task, and returns its [`Results`] at once.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tidelog_client::{Credentials, Options, OwnTls, ProofStore, Receipts, Select};
use tidelog_core::{Cluster, NodeId, Position, Signers, Slot, Timestamp, ValidatorId};

use crate::failure::exception;
use crate::patience::Patience;
use crate::reads;
use crate::results::Results;
use crate::runtime::{ProcessLocal, runtime};
use crate::stream::{self, Intake};
use crate::tls::{PythonTls, TlsJobs};

/// Stands for an infinite timeout, and can still be added to any clock.
const LONGEST_SECONDS: f64 = 1e9;

/// The address of each validator and mirror.
type Ports = Vec<String>;

/// What a client is made from, as a dictionary.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct Settings {
    cluster_file: String,
    /// Those of all founders, in place of the file's.
    addresses: Vec<String>,
    home: u16,
    spares: Vec<u16>,
    mirror: Option<String>,
    signers: Option<Vec<String>>,
    agree: Option<usize>,
    token: Option<String>,
    timeout: f64,
    proofs: Option<PathBuf>,
    view_key_files: Vec<PathBuf>,
    sealed: bool,
}

#[pyclass(frozen, module = "tidelog._native")]
pub struct Client(ProcessLocal<Patience>);

#[pymethods]
impl Client {
    /// A client that has connected to nobody yet, and the jobs of its `https` connections.
    #[staticmethod]
    fn open(py: Python<'_>, settings: Settings) -> PyResult<(Self, Ports, TlsJobs)> {
        let Settings {
            cluster_file,
            addresses,
            home,
            spares,
            mirror,
            signers,
            agree,
            token,
            timeout,
            proofs,
            view_key_files,
            sealed,
        } = settings;
        let cluster = py.detach(|| Cluster::parse(Path::new("the cluster file"), &cluster_file));
        let mut cluster = cluster.map_err(|error| PyValueError::new_err(error.to_string()))?;
        if addresses.len() != cluster.addresses.len() {
            return Err(PyValueError::new_err("give one address for each validator"));
        }
        cluster.addresses.iter_mut().zip(addresses).for_each(|(it, client)| it.client = client);
        let proofs = proofs.map(ProofStore);
        // A stored charter may have added one of the signers.
        py.detach(|| proofs.as_ref().map(|it| it.load(&mut cluster)).transpose())
            .map_err(exception)?;
        let signers = signers.map(|names| Signers::named(&cluster, &names, agree)).transpose();
        let signers = signers.map_err(|error| PyValueError::new_err(error.to_string()))?;
        let (jobs, tls_jobs) = TlsJobs::new();
        let mirrors = cluster.present_mirrors();
        let nodes =
            cluster.validators().into_iter().chain(mirrors.iter().map(|it| it.node.clone()));
        let ports = nodes.map(|it| it.addresses.client).collect();
        let own_tls: Option<OwnTls> = Some(Arc::new(move |node, address| {
            Arc::new(PythonTls { node: node.0, address: address.into(), jobs: jobs.clone() })
        }));
        let timeout = Duration::try_from_secs_f64(timeout.min(LONGEST_SECONDS)).unwrap_or_default();
        let options = Options {
            home: ValidatorId(home),
            proofs,
            view_key_files,
            sealed,
            mirror,
            signers,
            retry_bytes: stream::BACKLOG_BYTES,
            spares: Some(spares.into_iter().map(ValidatorId).collect()),
            credentials: Credentials { token, own_tls, ..Credentials::default() },
            timeout,
            ..Options::default()
        };
        let _context = runtime(py)?.enter();
        let client = tidelog_client::Client::of(cluster, options).map_err(exception)?;
        client.keep_up();
        Ok((Self(ProcessLocal::new(Patience { client, timeout })), ports, tls_jobs))
    }

    /// A client that confirms a statement for a verifier that relies on `agree` of the `chosen` nodes.
    fn confirming(&self, py: Python<'_>, chosen: Vec<u16>, agree: usize) -> PyResult<Self> {
        let Patience { client, timeout } = self.0.get()?;
        let _context = runtime(py)?.enter();
        let client = client.confirming(&Vec::from_iter(chosen.into_iter().map(NodeId)), agree);
        let client = client.map_err(|error| PyValueError::new_err(error.to_string()))?;
        Ok(Self(ProcessLocal::new(Patience { client, timeout: *timeout })))
    }

    /// A client whose reads give each sealed payment as the log has it.
    fn without_view_keys(&self) -> PyResult<Self> {
        let Patience { client, timeout } = self.0.get()?;
        let client = client.without_view_keys().map_err(exception)?;
        Ok(Self(ProcessLocal::new(Patience { client, timeout: *timeout })))
    }

    fn stream(&self, py: Python<'_>, compact: bool) -> PyResult<(Intake, Results)> {
        let Patience { client, timeout } = self.0.get()?;
        let receipts = if compact { Receipts::Compact } else { Receipts::Pages };
        stream::start(py, Patience { client: client.with(receipts, None), timeout: *timeout })
    }

    /// The `[[handover]]` tables of the epochs after `epoch` that it has followed.
    fn handovers(&self, epoch: u64) -> PyResult<String> {
        Ok(self.0.get()?.client.cluster().handover_tables(epoch))
    }

    fn reading_whole(&self) -> PyResult<Option<String>> {
        Ok(self.0.get()?.client.alerts().reading_whole)
    }

    fn is_shut_out(&self) -> PyResult<bool> {
        Ok(self.0.get()?.client.view_keys().is_shut_out())
    }

    fn head(&self, py: Python<'_>) -> PyResult<Results> {
        let patience = self.0.get()?.clone();
        Results::of(py, |outlet| async move {
            outlet.give(patience.ask(|| patience.client.fresh_head()).await?.0).await;
            Ok(())
        })
    }

    fn receipt(&self, py: Python<'_>, slot: u64, index: u32) -> PyResult<Results> {
        let (patience, position) = (self.0.get()?.clone(), Position { slot: Slot(slot), index });
        Results::of(py, |outlet| async move {
            let receipt = patience.ask(|| patience.client.receipt(position)).await?;
            outlet.give(stream::json(&receipt)).await;
            Ok(())
        })
    }

    fn follow(&self, py: Python<'_>, slot: u64) -> PyResult<Results> {
        let (patience, from) = (self.0.get()?.clone(), Position { slot: Slot(slot), index: 0 });
        Results::of(py, |outlet| reads::transactions(patience, from, outlet))
    }

    fn entries(
        &self,
        py: Python<'_>,
        slot: u64,
        topic: Option<Vec<u8>>,
        unsigned: bool,
        memos: Option<PathBuf>,
        period: [Option<String>; 2],
    ) -> PyResult<Results> {
        let (patience, topic) = (self.0.get()?.clone(), topic.map(Into::into));
        let [since, until] = period.map(|text| {
            let time = text.map(|it| it.parse::<Timestamp>()).transpose();
            time.map_err(|why| PyValueError::new_err(why.to_string()))
        });
        let (since, until) = (since?, until?);
        let select = Select {
            from: Slot(slot),
            since,
            until,
            topic,
            unsigned,
            follow: true,
            ..Select::default()
        };
        Results::of(py, |outlet| async move {
            let client = patience.client.with(Receipts::default(), memos);
            reads::entries(Patience { client, ..patience }, select, outlet).await
        })
    }
}
