//! The client's end of the proof by which it is admitted as the holder of a key of the charter
//! (rule Y7). `tidelog_core` has its format.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidelog_core::{
    Binding, KEY_PROOF_ALPN, KEY_PROOFS_ALPN, KeyOffer, PayerKey, PayerProof, ViewKey, ViewKeyFile,
    ViewProof,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::ProtocolVersion;

/// What holds a payer's secret key. That may be a device, which can fail.
pub trait KeyHolder: Send + Sync {
    /// Its proof for the connection with this `binding`, or `None` as soon as it is found to be out
    /// of order.
    fn prove(&self, binding: Binding) -> BoxFuture<'_, Option<PayerProof>>;

    /// Completes once it is in order.
    fn until_in_order(&self) -> BoxFuture<'static, ()>;
}

impl KeyHolder for PayerKey {
    fn prove(&self, binding: Binding) -> BoxFuture<'_, Option<PayerProof>> {
        std::future::ready(Some(PayerProof::new(self, &binding))).boxed()
    }

    fn until_in_order(&self) -> BoxFuture<'static, ()> {
        std::future::ready(()).boxed()
    }
}

/// The keys of the charter with which a client is admitted at ports that have TLS, although no
/// access list names it.
pub struct MemberKeys {
    payer: Option<Arc<dyn KeyHolder>>,
    files: Vec<PathBuf>,
    /// Oldest first. A file may be half copied at any moment, so none is forgotten.
    view_keys: Mutex<Vec<ViewKey>>,
}

impl MemberKeys {
    /// It proves the `payer`'s key if it can, and else the newest of `view_keys` and of those in
    /// `files`. It reads the files for each connection, so a rotation needs no restart.
    pub fn new(
        payer: Option<Arc<dyn KeyHolder>>,
        view_keys: Vec<ViewKey>,
        files: Vec<PathBuf>,
    ) -> Arc<Self> {
        Arc::new(Self { payer, files, view_keys: Mutex::new(view_keys) })
    }

    /// Sends the proof, if the port has agreed to take one.
    pub(crate) async fn prove<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        mut stream: TlsStream<S>,
    ) -> io::Result<Proven<TlsStream<S>>> {
        let (_, tls) = stream.get_ref();
        let most = match tls.alpn_protocol() {
            Some(KEY_PROOFS_ALPN) => u8::MAX.into(),
            Some(KEY_PROOF_ALPN) => ViewProof::MOST,
            _ => return Ok(Proven { stream, outdated: None }),
        };
        if tls.protocol_version() != Some(ProtocolVersion::TLSv1_3) {
            return Err(io::Error::other("a key is proven only over TLS 1.3"));
        }
        let binding = tls.export_keying_material([0; 32], Binding::LABEL, None);
        let binding = Binding(binding.map_err(io::Error::other)?);
        let outdated = if let Some(payer) = &self.payer
            && let Some(proof) = payer.prove(binding).await
        {
            stream.write_all(&proof.to_bytes()).await?;
            None
        } else {
            self.prove_view_keys(&mut stream, &binding, most).await?;
            self.payer.as_ref().map(|it| it.until_in_order().fuse().boxed())
        };
        stream.flush().await?;
        Ok(Proven { stream, outdated })
    }

    async fn prove_view_keys(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        binding: &Binding,
        most: usize,
    ) -> io::Result<()> {
        let keys = self.newest_view_keys(most);
        if keys.is_empty() {
            return stream.write_u8(KeyOffer::Nothing as u8).await;
        }
        stream.write_u8(KeyOffer::View as u8).await?;
        stream.flush().await?;
        let mut challenge = [0; 32];
        stream.read_exact(&mut challenge).await?;
        let mut answer = vec![keys.len() as u8];
        for key in &keys {
            answer.extend(ViewProof::new(key, challenge, binding).0.as_flattened());
        }
        stream.write_all(&answer).await
    }

    /// The newest key of every party comes before the second newest of any.
    fn newest_view_keys(&self, most: usize) -> Vec<ViewKey> {
        // A file that cannot be read is reported where a payment needs its keys.
        let filed = self.files.iter().flat_map(|it| ViewKeyFile::read(it)).flat_map(|it| it.keys);
        let filed = Vec::from_iter(filed);
        let mut known = self.view_keys.lock();
        known.retain(|it| !filed.contains(it));
        known.extend(filed);
        let mut counts = HashMap::<_, usize>::new();
        let ranked = known.iter().rev().map(|key| {
            (*counts.entry(&key.party).and_modify(|newer| *newer += 1).or_default(), key)
        });
        let mut ranked = Vec::from_iter(ranked.filter(|(newer, _)| *newer < ViewProof::MOST));
        ranked.sort_by_key(|(newer, _)| *newer);
        ranked.into_iter().take(most).map(|(_, key)| key.clone()).collect()
    }
}

/// A connection on which a proof has been sent. If that had to do without the payer's key, the
/// connection ends once that key signs again, so that the next one has all rights.
pub(crate) struct Proven<S> {
    stream: S,
    outdated: Option<BoxFuture<'static, ()>>,
}

impl<S: AsyncRead + Unpin> AsyncRead for Proven<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.outdated.as_mut().is_some_and(|it| it.poll_unpin(context).is_ready()) {
            let why = "the payer's key signs again, so the connection is made anew";
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::ConnectionAborted, why)));
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Proven<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
