//! Carries clients' connections from one network namespace into another.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::io::copy_bidirectional_with_sizes;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{JoinSet, spawn_blocking};

use super::namespace::Namespace;

const BUFFER_BYTES: usize = 1 << 16;

/// Connects every caller of `listener` to `target`, as seen from `namespace`.
pub async fn relay(
    listener: std::net::TcpListener,
    namespace: Arc<Namespace>,
    target: SocketAddr,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let mut connections = JoinSet::new();
    loop {
        let (caller, _) = listener.accept().await?;
        connections.spawn(carry(caller, namespace.clone(), target));
        while connections.try_join_next().is_some() {}
    }
}

async fn carry(
    mut caller: TcpStream,
    inside: Arc<Namespace>,
    target: SocketAddr,
) -> io::Result<()> {
    let socket = spawn_blocking(move || inside.enter(TcpSocket::new_v4)).await??;
    let mut called = socket.connect(target).await?;
    caller.set_nodelay(true)?;
    called.set_nodelay(true)?;
    copy_bidirectional_with_sizes(&mut caller, &mut called, BUFFER_BYTES, BUFFER_BYTES).await?;
    Ok(())
}
