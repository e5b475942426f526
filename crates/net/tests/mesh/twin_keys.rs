//! A liar enrols with the negative of an honest validator's signing key. It does not know the secret,
//! and needs none: X25519 takes both keys for one, so a token for the liar is good at that validator.

use std::time::Duration;

use ed25519_dalek::VerifyingKey;
use tidelog_net::{Channel, Event, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::pair::*;

async fn first_packet(port: &TcpListener) -> (TcpStream, Vec<u8>) {
    let (mut tcp, mut packet) = (port.accept().await.unwrap().0, Vec::with_capacity(16 << 10));
    tcp.read_buf(&mut packet).await.unwrap();
    (tcp, packet)
}

/// A handshake takes a long round trip. Meanwhile validator 2 passes on a call that it has had.
async fn a_slow_handshake_outlasts(liars_key: VerifyingKey) {
    let [(socket, address), (relay, relay_address), (liar, liars_address)] =
        [listen().await, listen().await, listen().await];
    let with_liar = |me, address| {
        let mut config = config(me, address, GENEROUS);
        config.roster.seats[2] =
            Peer { key: liars_key, address: liars_address.to_string(), ..config.roster.seats[2] };
        config
    };
    let mut listeners_config = with_liar(LISTENER, address);
    listeners_config.roster.seats[2].address = "127.0.0.1:1".into();
    let mut listener = End::on(socket, listeners_config);
    let _dialer = End::dialing(with_liar(DIALER, relay_address)).await;

    let (mut near, packet) = first_packet(&relay).await;
    let mut far = TcpStream::connect(address).await.unwrap();
    far.write_all(&packet).await.unwrap();
    far.readable().await.unwrap();

    // The liar hangs up, and is called again with a newer token.
    drop(first_packet(&liar).await);
    let mut passed_on = TcpStream::connect(address).await.unwrap();
    passed_on.write_all(&first_packet(&liar).await.1).await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;

    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("it was thrown out"),
        event = listener.ordering.recv() => {
            assert_eq!(event, Event::Connected { peer: DIALER, channel: Channel::Control });
        }
    }
}

#[tokio::test]
async fn a_liar_with_a_key_of_its_own_cannot_displace_a_handshake() {
    a_slow_handshake_outlasts(key(2).verifying_key()).await;
}

#[tokio::test]
async fn a_liar_with_the_negative_of_the_listeners_key_cannot_displace_a_handshake() {
    a_slow_handshake_outlasts((-key(1).verifying_key().to_edwards()).into()).await;
}
