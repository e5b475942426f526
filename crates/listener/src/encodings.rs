//! Refuses a request whose body is not the plain bytes that every handler takes it for.
//!
//! Nothing is decoded here, so a few bytes from a client never cost megabytes of work. Each refusal is the
//! one that its standard names, which lets a client's library fall back by itself:
//!
//! | the request has | the answer | standard |
//! | --- | --- | --- |
//! | a `Transfer-Encoding` other than `chunked` | 501 | RFC 9112, section 6.1 |
//! | a `Content-Encoding` | 415, with `Accept-Encoding: identity` | RFC 9110, section 15.5.16 |
//! | a gRPC method's path, and a type other than gRPC with protocol buffers | 415 | gRPC over HTTP/2 |
//! | a `grpc-encoding` | `UNIMPLEMENTED`, with `grpc-accept-encoding: identity` | gRPC compression |

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use tonic::Status;

use crate::client::{Permit, Role};
use crate::grpc;
use crate::problem::problem;

/// Passes on a request that has a plain body or none. One without a permit is left to its handler,
/// which either refuses it for that or is a probe.
pub async fn refuse_encoded<R: Role>(request: Request) -> Result<Request, Response> {
    let Ok(permit) = Permit::<R>::of(request.extensions()) else { return Ok(request) };
    let Some(refusal) = refusal(&request) else { return Ok(request) };
    // An HTTP client that is still sending would see a broken connection, and not the refusal. A gRPC
    // client may wait for an answer before it ends its stream.
    if !grpc::is_call(&request) {
        let _ = permit.messages(request.into_body()).discard().await;
    }
    Err(refusal)
}

fn refusal(request: &Request) -> Option<Response> {
    let (headers, unsupported) = (request.headers(), StatusCode::UNSUPPORTED_MEDIA_TYPE);
    if request.body().is_end_stream() {
        None
    } else if !names_only(headers, "transfer-encoding", "chunked") {
        let detail = "this port decodes no `Transfer-Encoding` but `chunked`; leave out the others";
        Some(problem(StatusCode::NOT_IMPLEMENTED, detail))
    } else if !names_only(headers, "content-encoding", "identity") {
        let detail = "this port decodes no `Content-Encoding`; send the body without one";
        let accepted = [(header::ACCEPT_ENCODING, "identity")];
        Some((accepted, problem(unsupported, detail)).into_response())
    } else if !is_grpc_method(request.uri().path()) {
        None
    } else if !grpc::is_call(request) {
        // This also keeps out a browser that names no origin, since it asks before it sends that type.
        Some(problem(unsupported, "a gRPC request needs `Content-Type: application/grpc`"))
    } else if !names_only(headers, "grpc-encoding", "identity") {
        let status = Status::unimplemented("this port takes no compressed messages; turn that off");
        let accepted = [("grpc-accept-encoding", "identity")];
        Some((accepted, status.into_http::<axum::body::Body>()).into_response())
    } else {
        None
    }
}

/// Whether the lists in all headers called `name` hold nothing but `coding`.
fn names_only(headers: &HeaderMap, name: &str, coding: &str) -> bool {
    let lists = headers.get_all(name).iter();
    let items = lists.flat_map(|list| list.as_bytes().split(|byte| *byte == b','));
    items
        .map(<[u8]>::trim_ascii)
        .all(|it| it.is_empty() || it.eq_ignore_ascii_case(coding.as_bytes()))
}

/// Whether `path` has the form `/package.Service/Method`.
fn is_grpc_method(path: &str) -> bool {
    path.trim_start_matches('/').split_once('/').is_some_and(|(service, _)| service.contains('.'))
}
