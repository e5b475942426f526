//! A link that goes down without a word, as the kernel sees it: packets vanish.

use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockFilter, SockRef};
use tidelog_net::Channel;
use tokio::io::{AsyncReadExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::pair::*;

/// Has the kernel drop all that arrives for `socket`, with no acknowledgement.
fn deafen(socket: &TcpStream) {
    const RETURN: u16 = 6;
    SockRef::from(socket).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
}

async fn dial(address: SocketAddr) -> End {
    let mut dialers = config(DIALER, address, GENEROUS);
    dialers.roster.seats[2].address = "127.0.0.1:1".into();
    End::dialing(dialers).await
}

/// A handshake that waited its whole 10 s, and then 20 and 40, would miss each spell of a flapping link.
#[tokio::test]
async fn a_handshake_during_which_the_link_goes_down_is_soon_begun_anew() {
    let (port, address) = listen().await;
    let _dialer = dial(address).await;
    let (mut first, _) = port.accept().await.unwrap();
    first.read_u8().await.unwrap();
    deafen(&first);
    let second = async { while port.accept().await.unwrap().0.read_u8().await.is_err() {} };
    timeout(Duration::from_secs(8), second).await.expect("it still waits for the first");
}

/// Passes each connection on to `target`, and hands out a second handle of its socket.
async fn relay(port: TcpListener, target: SocketAddr, sockets: mpsc::UnboundedSender<TcpStream>) {
    while let Ok((near, _)) = port.accept().await {
        let near = near.into_std().unwrap();
        _ = sockets.send(TcpStream::from_std(near.try_clone().unwrap()).unwrap());
        let mut near = TcpStream::from_std(near).unwrap();
        let mut far = TcpStream::connect(target).await.unwrap();
        tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
    }
}

#[tokio::test]
async fn an_established_connection_outlasts_a_silence_that_would_end_a_handshake() {
    let [(socket, address), (port, relayed)] = [listen().await, listen().await];
    let mut listeners = config(LISTENER, address, GENEROUS);
    listeners.roster.seats[2].address = "127.0.0.1:1".into();
    let (mut listener, mut dialer) = (End::on(socket, listeners), dial(relayed).await);
    let (handed_out, mut handles) = mpsc::unbounded_channel();
    tokio::spawn(relay(port, address, handed_out));
    listener.connected().await;
    dialer.connected().await;

    let sockets: Vec<_> = std::iter::from_fn(|| handles.try_recv().ok()).collect();
    sockets.iter().for_each(deafen);
    dialer.mesh.send(LISTENER, Channel::Control, "vote".into());
    sleep(Duration::from_millis(2800)).await;
    sockets.iter().for_each(|socket| SockRef::from(socket).detach_filter().unwrap());
    assert_eq!(next_message(&mut listener.ordering).await, "vote");
}
