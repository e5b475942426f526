//! gRPC methods as plain handlers, which frame their own messages.
//!
//! Tonic's codec keeps a buffer each way, as large as the largest message so far, for as long as the
//! stream lasts, and nothing could be charged for those.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::{HeaderMap, Request, header};
use axum::response::{IntoResponse, Response};
use bytes::{BufMut, Bytes};
use futures::{FutureExt, Stream, StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use tonic::Status;

use crate::error::Denial;
use crate::messages::{Messages, PREFIX_BYTES};

/// The limit for every request that carries no transactions.
pub const SMALL_REQUEST_BYTES: usize = 1024;
/// No further message joins a frame of this size.
const SHARED_FRAME_BYTES: usize = 4096;

/// Whether `request` says that it is gRPC with protocol buffers, and so expects a gRPC status.
pub fn is_call<B>(request: &Request<B>) -> bool {
    let kind = request.headers().get(header::CONTENT_TYPE).and_then(|kind| kind.to_str().ok());
    let kind = kind.and_then(|kind| kind.split(';').next()).unwrap_or_default().trim();
    ["application/grpc", "application/grpc+proto"].iter().any(|it| kind.eq_ignore_ascii_case(it))
}

/// The request of a method that takes one small message.
pub async fn only_message<T: Message + Default>(messages: Messages) -> Result<T, Denial> {
    decode(only_bytes(messages, SMALL_REQUEST_BYTES).await?)
}

/// The request of a method that takes one message of at most `limit` bytes, not yet decoded.
pub async fn only_bytes(mut messages: Messages, limit: usize) -> Result<Bytes, Denial> {
    match (messages.next(limit).await?, messages.next(0).await?) {
        (Some(message), None) => Ok(message),
        _ => Err(Denial::Invalid("this method takes exactly one message".into())),
    }
}

/// Fields of bytes in the result are slices of `message`, and keep its charge.
pub fn decode<T: Message + Default>(message: Bytes) -> Result<T, Denial> {
    T::decode(message).map_err(|error| Denial::Invalid(error.to_string()))
}

/// How often the field with number `field` occurs in `message`. This takes no memory.
///
/// An empty item of a list has two bytes on the wire, and dozens once it is decoded. So a list is
/// counted, and charged for or refused, before its message is decoded.
pub fn count(mut message: &[u8], field: u32) -> Result<usize, Denial> {
    let (mut count, invalid) = (0, |error: prost::DecodeError| Denial::Invalid(error.to_string()));
    while !message.is_empty() {
        let (number, kind) = decode_key(&mut message).map_err(invalid)?;
        skip_field(kind, number, &mut message, DecodeContext::default()).map_err(invalid)?;
        count += usize::from(number == field);
    }
    Ok(count)
}

/// Sends `messages` up to the first error, and then the status.
///
/// Small ones that are ready together share a frame. A client may hang up on thousands of tiny frames that it has not read.
pub fn respond<T: Message + 'static, E: Into<Status> + Send + 'static>(
    messages: impl Stream<Item = Result<T, E>> + Send + 'static,
) -> Response {
    let messages = Box::pin(messages.map(|message| message.map(|it| encode(&it))).peekable());
    respond_encoded(stream::unfold(messages, async |mut messages| {
        let mut frame = messages.next().await?.map(Vec::from);
        while let Ok(bytes) = &mut frame
            && bytes.len() < SHARED_FRAME_BYTES
            && let Some(Some(Ok(next))) = messages.as_mut().next_if(Result::is_ok).now_or_never()
        {
            bytes.extend_from_slice(&next);
        }
        Some((frame.map(Bytes::from), messages))
    }))
}

/// The same for messages that have been through [`encode`].
pub fn respond_encoded<E: Into<Status> + 'static>(
    messages: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
) -> Response {
    let frames = stream::unfold(Some(Box::pin(messages)), async |messages| {
        let mut messages = messages?;
        let status = match messages.next().await {
            Some(Ok(message)) => return Some((Frame::data(message), Some(messages))),
            Some(Err(why)) => why.into(),
            None => Status::ok(""),
        };
        let mut trailers = HeaderMap::new();
        status.add_header(&mut trailers).expect("its message is percent-encoded");
        Some((Frame::trailers(trailers), None))
    });
    let body = Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)));
    ([(header::CONTENT_TYPE, "application/grpc")], body).into_response()
}

/// Sends the one message of a call that has succeeded.
pub fn respond_with(message: impl Message + 'static) -> Response {
    respond(stream::iter([Ok::<_, Status>(message)]))
}

/// `message` as gRPC frames it.
pub fn encode(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
    bytes.put_u8(0);
    bytes.put_u32(length as u32);
    message.encode(&mut bytes).expect("a vector has room");
    bytes.into()
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyStream;

    use super::*;

    #[tokio::test]
    async fn ready_messages_share_frames_and_all_come_before_an_error() {
        let messages = (0..2000_u32).map(Ok).chain([Err(Status::aborted(""))]);
        let body = BodyStream::new(respond(stream::iter(messages)).into_body());
        let frames: Vec<_> = body.map(Result::unwrap).collect().await;
        let data = Vec::from_iter(frames.iter().filter_map(Frame::data_ref).cloned());
        assert_eq!(data.concat(), Vec::from_iter((0..2000_u32).flat_map(|it| encode(&it))));
        assert_eq!(data.len(), 4);
        assert_eq!(frames[4].trailers_ref().unwrap()["grpc-status"], "10");
    }
}
