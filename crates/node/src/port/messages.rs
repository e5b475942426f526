//! Reads what a client sends into memory that is charged to that client.
//!
//! A message is charged before its first byte is kept, and the charge lives in its bytes. The
//! transactions in it are slices of those, so it counts until the last of them is in a batch. A
//! message that was begun must be complete within [`TIMEOUT`].

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::{Buf, Bytes};
use futures::StreamExt;
use prost::Message;
use tidelog_core::MAX_TRANSACTION_BYTES;
use tokio::time::timeout;

use super::listener::{Permit, TIMEOUT};
use super::rejection::Rejection;

/// What precedes each gRPC message: a byte that is 1 if it is compressed, and four for its length.
pub const PREFIX_BYTES: usize = 5;
/// How much of a transaction that is too large is read, so that its sender gets to see the refusal.
const DRAINED_BYTES: usize = 16 * MAX_TRANSACTION_BYTES;

pub struct Messages {
    body: BodyDataStream,
    /// What is left of the body's last frame.
    rest: Bytes,
    permit: Permit,
}

impl Messages {
    pub fn new(body: Body, permit: Permit) -> Self {
        Self { body: body.into_data_stream(), rest: Bytes::new(), permit }
    }

    /// The whole body, as one transaction.
    pub async fn transaction(mut self) -> Result<Bytes, Rejection> {
        let announced = self.body.size_hint().exact().unwrap_or(u64::MAX);
        let length = announced.min(MAX_TRANSACTION_BYTES as u64 + 1) as usize;
        let receive = async {
            let transaction = self.charged(length).await?;
            let mut drained = 0;
            while drained < DRAINED_BYTES && self.has_more().await? {
                drained += std::mem::take(&mut self.rest).len();
            }
            Rejection::check_size(&transaction).map(|()| transaction)
        };
        timeout(TIMEOUT, receive).await.map_err(|_| late())?
    }

    /// The next gRPC message, which may have `limit` bytes.
    pub async fn next(&mut self, limit: usize) -> Result<Option<Bytes>, Rejection> {
        if !self.has_more().await? {
            return Ok(None);
        }
        let invalid = |why: &str| Rejection::Invalid(why.into());
        let receive = async {
            let prefix = self.take(PREFIX_BYTES).await?;
            let length = match prefix[..] {
                [0, a, b, c, d] => u32::from_be_bytes([a, b, c, d]) as usize,
                [_, _, _, _, _] => return Err(invalid("messages must not be compressed")),
                _ => return Err(invalid("the last message is cut short")),
            };
            if length > limit {
                return Err(invalid(&format!("this message may have at most {limit} bytes")));
            }
            let message = Some(self.charged(length).await?).filter(|it| it.len() == length);
            message.ok_or_else(|| invalid("the last message is cut short"))
        };
        timeout(TIMEOUT, receive).await.map_err(|_| late())?.map(Some)
    }

    async fn charged(&mut self, length: usize) -> Result<Bytes, Rejection> {
        let mut charge = self.permit.message(length)?;
        let bytes = self.take(length).await?.into_boxed_slice();
        charge.shrink_to(bytes.len());
        Ok(charge.attach(bytes.into()))
    }

    /// A copy of the next `length` bytes, or of all that are left. A slice would keep alive a buffer
    /// of the connection's, of unknown size.
    async fn take(&mut self, length: usize) -> Result<Vec<u8>, Rejection> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length && self.has_more().await? {
            let part = self.rest.len().min(length - bytes.len());
            bytes.extend_from_slice(&self.rest[..part]);
            self.rest.advance(part);
        }
        Ok(bytes)
    }

    async fn has_more(&mut self) -> Result<bool, Rejection> {
        while self.rest.is_empty() {
            self.rest = Bytes::new();
            let Some(frame) = self.body.next().await else { return Ok(false) };
            self.rest = frame.map_err(|error| Rejection::Invalid(error.to_string()))?;
        }
        Ok(true)
    }
}

fn late() -> Rejection {
    Rejection::Unavailable(format!("a message took more than {} s to arrive", TIMEOUT.as_secs()))
}

pub fn decode<T: Message + Default>(message: Bytes) -> Result<T, Rejection> {
    T::decode(message).map_err(|error| Rejection::Invalid(error.to_string()))
}
