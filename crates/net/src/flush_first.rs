//! Keeps TLS key updates from filling the memory.
//!
//! `rustls` answers a request for a key update at the next attempt to write, even if that attempt
//! fails because its send buffer is full. So a peer that stops reading, and keeps asking, could grow
//! that buffer without limit. A [`FlushFirst`] makes no attempt until the buffer is empty.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;

/// The writing half of a TLS stream, which is flushed before each write.
pub struct FlushFirst<W>(pub W);

impl<W: AsyncWrite + Unpin> AsyncWrite for FlushFirst<W> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(Pin::new(&mut self.0).poll_flush(context))?;
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(Pin::new(&mut self.0).poll_flush(context))?;
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;
    use tidelog_core::NodeId;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::TlsAcceptor;

    use super::*;
    use crate::tls::Tls;

    #[tokio::test]
    async fn key_updates_from_a_peer_that_does_not_read_do_not_pile_up() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let tls = Tls::new(&key, [(NodeId(0), key.verifying_key())].into_iter()).unwrap();
        let (near, far) = tokio::io::duplex(4096);
        let (mut peer, mut server) = tokio::try_join!(
            tls.connector.connect("tidelog".try_into().unwrap(), far),
            TlsAcceptor::from(tls.server.clone()).accept(near),
        )
        .unwrap();

        let message = vec![0; 64 << 10];
        for _ in 0..10_000 {
            peer.get_mut().1.refresh_traffic_keys().unwrap();
            peer.write_u8(0).await.unwrap();
            peer.flush().await.unwrap();
            server.read_u8().await.unwrap();
            let (mut writer, mut context) =
                (FlushFirst(&mut server), Context::from_waker(std::task::Waker::noop()));
            let _ = Pin::new(&mut writer).poll_write(&mut context, &message);
        }
        let unsent = server.get_mut().1.process_new_packets().unwrap().tls_bytes_to_write();
        assert!(unsent <= message.len(), "{unsent} bytes wait");
    }
}
