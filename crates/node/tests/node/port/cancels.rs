//! A client that gives up its requests, as one does whose deadline passes.

use futures::future::join_all;

use super::raw::{Caller, client, listing, small_port, soon};

/// As many as a client may have open by default, and as a connection carries.
const REQUESTS: usize = 256;

#[tokio::test]
async fn a_client_at_its_limit_can_cancel_all_its_requests_and_make_new_ones_at_once() {
    let port = small_port(&listing([client("teller")])).await.unwrap();
    let caller = Caller::new(port.address(), "teller").await;
    for _ in 0..10 {
        // These wait for their bodies. The port has begun on them once it answers a later request.
        let uploads =
            join_all((1..REQUESTS).map(|_| caller.begin("POST", "/v1/transactions"))).await;
        assert_eq!(caller.get("/v1/status").await, 200);
        drop(uploads);
        let statuses = join_all((0..REQUESTS).map(|_| caller.get("/v1/status"))).await;
        assert_eq!(statuses, [200; REQUESTS]);
    }
}

/// So it is when the port has been too busy to read for longer than the client's deadline.
#[tokio::test]
async fn requests_that_are_cancelled_before_the_port_reads_them_do_not_end_their_connection() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const SETTINGS: u8 = 4;
    const GOAWAY: u8 = 7;
    const END_STREAM_AND_HEADERS: u8 = 5;
    const CANCEL: [u8; 4] = [0, 0, 0, 8];
    let frame = |kind, flags, stream: u32, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags], &stream.to_be_bytes()[..], payload].concat()
    };
    let get = |stream| {
        let head = b"\x82\x86\x04\x0a/v1/status\x0f\x08\x0dBearer teller";
        frame(HEADERS, END_STREAM_AND_HEADERS, stream, head)
    };
    let last = 4001;
    let mut bytes =
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])].concat();
    for stream in (1..last).step_by(2) {
        bytes.extend([get(stream), frame(RST_STREAM, 0, stream, &CANCEL)].concat());
    }
    bytes.extend(get(last));

    let port = small_port(&listing([client("teller")])).await.unwrap();
    let (mut from, mut to) =
        tokio::net::TcpStream::connect(port.address()).await.unwrap().into_split();
    let answer = async {
        loop {
            let mut head = [0; 9];
            from.read_exact(&mut head).await.expect("the connection has ended");
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            from.read_exact(&mut payload).await.unwrap();
            assert_ne!(head[3], GOAWAY, "{}", String::from_utf8_lossy(&payload));
            if head[5..] == last.to_be_bytes() {
                return (head[3], payload[0]);
            }
        }
    };
    let (_, answer) = soon(async { tokio::join!(to.write_all(&bytes), answer) }).await;
    // HPACK has a single byte for `:status: 200`.
    assert_eq!(answer, (HEADERS, 0x88));
}
