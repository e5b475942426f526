//! TLS by the caller's `ssl.SSLContext`, which gives away neither its private key nor all that it trusts.
//!
//! The sockets stay here. Each piece of cryptography is a [`TlsJob`], which a thread of the package
//! (tls.py) takes and answers. A connection has at most one job under way in each direction.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::BoxFuture;
use pyo3::prelude::*;
use tidelog_client::{Handshake, Socket};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio::sync::{Mutex, mpsc, oneshot};

use crate::runtime::ProcessLocal;

/// The most that one job holds.
const PIECE_BYTES: usize = 256 << 10;

/// The bytes that a step gives, and whether the handshake is over.
type Answer = (Vec<u8>, bool);

/// One step of one connection to the `node` with that id, at `address`: `shake`, `encrypt`, `decrypt` or `close`.
#[pyclass(module = "tidelog._native")]
pub struct TlsJob {
    #[pyo3(get)]
    connection: u64,
    #[pyo3(get)]
    node: u16,
    #[pyo3(get)]
    address: String,
    #[pyo3(get)]
    step: &'static str,
    #[pyo3(get)]
    data: Vec<u8>,
    reply: Option<oneshot::Sender<io::Result<Answer>>>,
}

#[pymethods]
impl TlsJob {
    fn answer(&mut self, data: &[u8], is_secure: bool) {
        self.reply.take().map(|it| it.send(Ok((data.into(), is_secure))));
    }

    fn fail(&mut self, why: String) {
        self.reply.take().map(|it| it.send(Err(io::Error::other(why))));
    }
}

/// The jobs of one client. They end once it and all its connections are gone.
#[pyclass(frozen, module = "tidelog._native")]
pub struct TlsJobs(ProcessLocal<Mutex<mpsc::UnboundedReceiver<TlsJob>>>);

impl TlsJobs {
    pub fn new() -> (mpsc::UnboundedSender<TlsJob>, Self) {
        let (sender, jobs) = mpsc::unbounded_channel();
        (sender, Self(ProcessLocal::new(jobs.into())))
    }
}

#[pymethods]
impl TlsJobs {
    fn __iter__(this: Bound<'_, Self>) -> Bound<'_, Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<TlsJob>> {
        let jobs = self.0.get()?;
        Ok(py.detach(|| jobs.blocking_lock().blocking_recv()))
    }
}

/// TLS to the port of a validator or a mirror.
pub struct PythonTls {
    pub node: u16,
    pub address: String,
    pub jobs: mpsc::UnboundedSender<TlsJob>,
}

impl Handshake for PythonTls {
    fn secure(&self, mut socket: Box<dyn Socket>) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        let session = Session {
            id: CONNECTIONS.fetch_add(1, Relaxed),
            node: self.node,
            address: self.address.clone(),
            jobs: self.jobs.clone(),
        };
        Box::pin(async move {
            let mut input = Vec::new();
            loop {
                let (output, is_secure) = session.ask("shake", input).await?;
                socket.write_all(&output).await?;
                if is_secure {
                    break;
                }
                input = piece(&mut socket).await?;
            }
            let (theirs, ours) = duplex(PIECE_BYTES);
            tokio::spawn(async move {
                let ((from_port, to_port), (from_client, to_client)) = (split(socket), split(ours));
                // When either direction ends, the client finds its connection closed.
                tokio::select! {
                    _ = session.relay("encrypt", from_client, to_port) => {}
                    _ = session.relay("decrypt", from_port, to_client) => {}
                }
            });
            Ok(Box::new(theirs) as _)
        })
    }
}

/// Python's state of one connection.
struct Session {
    id: u64,
    node: u16,
    address: String,
    jobs: mpsc::UnboundedSender<TlsJob>,
}

impl Session {
    fn post(&self, step: &'static str, data: Vec<u8>) -> oneshot::Receiver<io::Result<Answer>> {
        let (reply, answer) = oneshot::channel();
        let _ = self.jobs.send(TlsJob {
            connection: self.id,
            node: self.node,
            address: self.address.clone(),
            step,
            data,
            reply: Some(reply),
        });
        answer
    }

    async fn ask(&self, step: &'static str, data: Vec<u8>) -> io::Result<Answer> {
        self.post(step, data).await.map_err(io::Error::other)?
    }

    async fn relay(
        &self,
        step: &'static str,
        mut source: impl AsyncRead + Unpin,
        mut sink: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        // The first job is empty, and gives what came together with the end of the handshake.
        let mut input = Vec::new();
        loop {
            sink.write_all(&self.ask(step, input).await?.0).await?;
            input = piece(&mut source).await?;
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        drop(self.post("close", Vec::new()));
    }
}

async fn piece(source: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut piece = Vec::with_capacity(PIECE_BYTES);
    match source.read_buf(&mut piece).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(piece),
    }
}
