//! An encoded body is refused in the way that its standard names, and never saved as it is.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use reqwest::{RequestBuilder, Response};

use crate::gateway::harness::{App, insist, start};
use crate::harness::Cluster;

/// `ask` is given each port, and the path of its gRPC method for submissions. Nothing may get into the log.
async fn at_both_ports(ask: impl AsyncFn(&App, &str)) {
    let cluster = Cluster::running(4);
    let (_gateway, gateway) = start(&cluster, &[]);
    let validator = App::at(format!("http://127.0.0.1:{}", cluster.client_port(0)));
    ask(&validator, "/tidelog.v1.Tidelog/Submit").await;
    ask(&gateway, "/tidelog.gateway.v1.Gateway/Submit").await;
    assert_eq!(gateway.log(0, "").await, []);
}

fn header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name).map(|value| value.to_str().unwrap())
}

fn call(port: &App, method: &str, kind: &str) -> RequestBuilder {
    let compressed = vec![1, 0, 0, 0, 2, 0x1f, 0x8b];
    port.http
        .post(format!("{}{method}", port.address))
        .header("content-type", kind)
        .body(compressed)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_content_encoding_gets_415_and_what_is_accepted() {
    at_both_ports(async |port, _| {
        for codings in [&["gzip"][..], &["identity, br"], &["identity", "ZSTD"]] {
            // A client that is still sending this must get to see the refusal.
            let request = port.post("k", "", vec![b'x'; 900_000]);
            let request =
                codings.iter().fold(request, |it, coding| it.header("content-encoding", *coding));
            let answer = request.send().await.unwrap();
            assert_eq!(answer.status(), 415, "{codings:?}");
            assert_eq!(header(&answer, "accept-encoding"), Some("identity"));
            assert_eq!(header(&answer, "content-type"), Some("application/problem+json"));
        }
        // Without a body there is nothing to decode.
        assert_eq!(insist(port.get("/v1/log").header("content-encoding", "gzip")).await.0, 200);
    })
    .await;
}

fn post_in_chunks(port: &App, headers: &str) -> String {
    let mut socket = TcpStream::connect(port.address.trim_start_matches("http://")).unwrap();
    let head = "POST /v1/transactions HTTP/1.1\r\nHost: localhost";
    write!(socket, "{head}\r\n{headers}\r\n\r\n3\r\npay\r\n0\r\n\r\n").unwrap();
    BufReader::new(socket).lines().next().unwrap().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_encoding_beside_chunked_gets_501() {
    at_both_ports(async |port, _| {
        let answer = post_in_chunks(port, "Idempotency-Key: k\r\nTransfer-Encoding: gzip, chunked");
        assert_eq!(answer, "HTTP/1.1 501 Not Implemented");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn chunks_and_the_identity_encoding_are_taken() {
    let cluster = Cluster::running(4);
    let port = App::at(format!("http://127.0.0.1:{}", cluster.client_port(0)));
    let answer = post_in_chunks(&port, "Transfer-Encoding: Chunked\r\nContent-Encoding: identity");
    assert_eq!(answer, "HTTP/1.1 200 OK");
    assert_eq!(cluster.log(0).len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn grpc_compression_is_unimplemented_and_other_formats_get_415() {
    at_both_ports(async |port, method| {
        for kind in ["application/grpc", "application/grpc+proto"] {
            let answer =
                call(port, method, kind).header("grpc-encoding", "gzip").send().await.unwrap();
            assert_eq!(header(&answer, "grpc-status"), Some("12"));
            assert_eq!(header(&answer, "grpc-accept-encoding"), Some("identity"));
        }
        for kind in ["application/grpc+json", "application/grpc-web-text", "text/plain"] {
            assert_eq!(call(port, method, kind).send().await.unwrap().status(), 415, "{kind}");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compressed_message_in_a_call_without_compression_is_an_internal_error() {
    at_both_ports(async |port, method| {
        let read = method.replace("Submit", "Read");
        let answer = call(port, &read, "application/grpc").send().await.unwrap();
        assert_eq!(header(&answer, "grpc-status"), Some("13"));
    })
    .await;
}
