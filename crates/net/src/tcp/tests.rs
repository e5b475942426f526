//! Slowed sockets on the real kernel. Nothing tells them how far away the peer is, as behind a proxy
//! or before the first link stamp.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::time::{sleep, timeout};

use super::*;

/// Slows a socket to 1,000 bytes a second for a moment. Its far end is set up by `prepare`.
async fn sends_again_soon(prepare: fn(SockRef) -> io::Result<()>) {
    let port = TcpSocket::new_v4().unwrap();
    prepare(SockRef::from(&port)).unwrap();
    port.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let port = port.listen(1).unwrap();
    let near = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
    let (mut near, (mut far, _)) = (Tcp::new(near).unwrap(), port.accept().await.unwrap());
    let mut throttle = near.adopt(0);
    let mut transfer = async |length| {
        let (sent, mut received) = (vec![0; length], vec![0; length]);
        tokio::try_join!(near.write_all(&sent), far.read_exact(&mut received)).unwrap();
    };
    transfer(3_000_000).await;

    throttle.set(1000.0);
    let raise = async {
        sleep(Duration::from_millis(300)).await;
        throttle.set(25e6);
    };
    let both = async { tokio::join!(transfer(300_000), raise) };
    timeout(Duration::from_secs(30), both).await.expect("the kernel still waits");
}

#[tokio::test]
async fn a_socket_on_loopback_sends_again_soon_after_a_very_low_limit_is_raised() {
    sends_again_soon(|_| Ok(())).await;
}

#[tokio::test]
async fn so_does_one_with_the_segments_of_a_wire_to_a_near_machine() {
    sends_again_soon(|far| far.set_tcp_mss(1460)).await;
}

#[tokio::test]
async fn so_does_one_to_the_narrow_socket_of_a_modelled_link() {
    sends_again_soon(|far| far.set_recv_buffer_size(32 << 10).and(far.set_tcp_mss(8 << 10))).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_kernel_tells_a_new_sockets_segment_and_round_trip() {
    let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
    let (segment_bytes, round_trip_us) = linux::segment_and_least_round_trip(&stream).unwrap();
    assert_eq!(segment_bytes, SockRef::from(&stream).tcp_mss().unwrap());
    assert!((1..30_000_000).contains(&round_trip_us), "{round_trip_us}");
}

/// It is so on a kernel whose default is called `bbr2`, and where BBR comes from a route and is not allowed.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_restart_leaves_an_algorithm_alone_that_could_not_be_chosen_again() {
    let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tcp = Tcp::new(TcpStream::connect(port.local_addr().unwrap()).await.unwrap()).unwrap();
    let mut throttle = tcp.adopt(0);
    let algorithm = || SockRef::from(&*tcp.0.lock()).tcp_congestion().unwrap();
    let before = algorithm();
    throttle.restart(&before[..2]);
    assert_eq!(algorithm(), before);
    assert!(linux::may_return_to(b"reno"));
}

#[test]
fn a_socket_with_a_long_round_trip_can_still_be_slowed_to_a_trickle() {
    let bursts = [0, 1100, 3100, 300_000].map(|round_trip_us| burst(1448, round_trip_us));
    assert_eq!(bursts, [64 << 10, 16 << 10, 1448, 1448]);
    assert!(f64::from(bursts[3]) / LONGEST_WAIT < 1000.0);
}
