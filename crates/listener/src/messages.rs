//! Reads what a client sends into memory that is charged to that client.
//!
//! A message is charged before its first byte is kept, and the charge lives in its bytes. The
//! transactions in it are slices of those, so it counts until the last of them is in a batch. A
//! message that was begun must be complete within [`TIMEOUT`].

use std::sync::Arc;

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::{Buf, Bytes};
use futures::StreamExt;
use tidelog_core::MAX_TRANSACTION_BYTES;
use tokio::time::timeout;

use crate::budget::{Budget, Charge};
use crate::connection::TIMEOUT;
use crate::error::Denial;

/// What precedes each gRPC message: a byte that is 1 if it is compressed, and four for its length.
pub(crate) const PREFIX_BYTES: usize = 5;
/// How much of a body that is refused is read, so that its sender gets to see the refusal.
const DRAINED_BYTES: usize = 16 * MAX_TRANSACTION_BYTES;

/// What is said of a client whose budget for messages is used up.
pub(crate) const NO_ROOM: &str = "has too many bytes on their way in";

/// The body of a request.
pub struct Messages {
    body: BodyDataStream,
    /// What is left of the body's last frame.
    rest: Bytes,
    budget: Arc<Budget>,
    client: Arc<str>,
}

impl Messages {
    /// Reads `body` at the expense of `budget`. A refusal names `client`.
    pub fn new(body: Body, budget: Arc<Budget>, client: Arc<str>) -> Self {
        Self { body: body.into_data_stream(), rest: Bytes::new(), budget, client }
    }

    /// The whole body. If that is larger than a transaction may be, it is cut off one byte too long.
    pub async fn transaction(mut self) -> Result<Bytes, Denial> {
        let announced = self.body.size_hint().exact().unwrap_or(u64::MAX);
        let length = announced.min(MAX_TRANSACTION_BYTES as u64 + 1) as usize;
        let receive = async {
            let transaction = self.charged(length, self.room(length)?).await?;
            self.drain().await.map(|()| transaction)
        };
        in_time(receive).await
    }

    /// Reads a body that is refused, and keeps none of it.
    pub async fn discard(mut self) -> Result<(), Denial> {
        in_time(self.drain()).await
    }

    /// The next gRPC message, which may have `limit` bytes. It is refused if its client has no room.
    pub async fn next(&mut self, limit: usize) -> Result<Option<Bytes>, Denial> {
        if !self.has_more().await? {
            return Ok(None);
        }
        let receive = async {
            let length = self.length(limit).await?;
            self.message(length, self.room(length)?).await
        };
        in_time(receive).await.map(Some)
    }

    async fn drain(&mut self) -> Result<(), Denial> {
        let mut drained = 0;
        while drained < DRAINED_BYTES && self.has_more().await? {
            drained += std::mem::take(&mut self.rest).len();
        }
        Ok(())
    }

    fn room(&self, length: usize) -> Result<Charge, Denial> {
        let charge = self.budget.try_charge(length);
        charge.ok_or_else(|| Denial::busy(&self.client, NO_ROOM))
    }

    /// Reads the prefix of a gRPC message.
    async fn length(&mut self, limit: usize) -> Result<usize, Denial> {
        let length = match self.take(PREFIX_BYTES).await?[..] {
            [0, a, b, c, d] => u32::from_be_bytes([a, b, c, d]) as usize,
            [_, _, _, _, _] => return Err(Denial::Misframed),
            _ => return Err(invalid("the last message is cut short")),
        };
        if length > limit {
            return Err(invalid(&format!("this message may have at most {limit} bytes")));
        }
        Ok(length)
    }

    async fn message(&mut self, length: usize, charge: Charge) -> Result<Bytes, Denial> {
        let message = Some(self.charged(length, charge).await?).filter(|it| it.len() == length);
        message.ok_or_else(|| invalid("the last message is cut short"))
    }

    async fn charged(&mut self, length: usize, mut charge: Charge) -> Result<Bytes, Denial> {
        let bytes = self.take(length).await?.into_boxed_slice();
        charge.shrink_to(bytes.len());
        Ok(charge.attach(bytes.into()))
    }

    /// A copy of the next `length` bytes, or of all that are left. A slice would keep alive a buffer
    /// of the connection's, of unknown size.
    async fn take(&mut self, length: usize) -> Result<Vec<u8>, Denial> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length && self.has_more().await? {
            let part = self.rest.len().min(length - bytes.len());
            bytes.extend_from_slice(&self.rest[..part]);
            self.rest.advance(part);
        }
        Ok(bytes)
    }

    async fn has_more(&mut self) -> Result<bool, Denial> {
        while self.rest.is_empty() {
            self.rest = Bytes::new();
            let Some(frame) = self.body.next().await else { return Ok(false) };
            self.rest = frame.map_err(|error| Denial::Invalid(error.to_string()))?;
        }
        Ok(true)
    }
}

async fn in_time<T>(receive: impl Future<Output = Result<T, Denial>>) -> Result<T, Denial> {
    let late = |_| format!("a message took more than {} s to arrive", TIMEOUT.as_secs());
    timeout(TIMEOUT, receive).await.map_err(late).map_err(Denial::Unavailable)?
}

fn invalid(why: &str) -> Denial {
    Denial::Invalid(why.into())
}
