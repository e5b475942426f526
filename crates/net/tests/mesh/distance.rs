//! Peers that are further apart than any time limit of the mesh allows at first.

use std::net::SocketAddr;
use std::time::Duration;

use tidelog_net::{Channel, Event};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use crate::pair::*;

/// A round trip of 11 s is longer than the first limit of a handshake, and than a control
/// connection may be silent.
const ONE_WAY: Duration = Duration::from_millis(5500);

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
    let (line, mut arrivals) = mpsc::unbounded_channel();
    let read = async move {
        let mut bytes = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut bytes).await {
            _ = line.send((Instant::now() + ONE_WAY, bytes[..length].to_vec()));
        }
    };
    let write = async {
        while let Some((due, bytes)) = arrivals.recv().await {
            sleep_until(due).await;
            _ = to.write_all(&bytes).await;
        }
    };
    tokio::join!(read, write);
}

async fn relay(port: TcpListener, target: SocketAddr) {
    while let Ok((near, _)) = port.accept().await {
        let (near, far) =
            (near.into_split(), TcpStream::connect(target).await.unwrap().into_split());
        tokio::spawn(delay(near.0, far.1));
        tokio::spawn(delay(far.0, near.1));
    }
}

#[tokio::test]
async fn peers_connect_and_stay_connected_across_a_round_trip_of_eleven_seconds() {
    let [(socket, address), (port, relayed)] = [listen().await, listen().await];
    let [mut listeners, mut dialers] = [LISTENER, DIALER].map(|me| config(me, relayed, GENEROUS));
    listeners.roster.seats[2].address = "127.0.0.1:1".into();
    dialers.roster.seats[2].address = "127.0.0.1:1".into();
    let (mut listener, mut dialer) = (End::on(socket, listeners), End::dialing(dialers).await);
    tokio::spawn(relay(port, address));

    let exchange = async {
        let connected = Event::Connected { peer: LISTENER, channel: Channel::Control };
        assert_eq!(dialer.ordering.recv().await, connected);
        dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
        // The listener also gets to the end of a handshake that the dialer has given up.
        while !matches!(listener.ordering.recv().await, Event::Message { .. }) {}
    };
    timeout(Duration::from_secs(180), exchange).await.expect("no message got through");
}
