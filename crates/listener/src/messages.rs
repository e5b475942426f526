//! Reads what a client sends into memory that is charged to that client.
//!
//! A message is charged before its first byte is kept, and the charge lives in its bytes. The
//! transactions in it are slices of those, so it counts until the last of them is in a batch. A
//! message that was begun must keep a [`Pace`].

use std::sync::Arc;

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use tidelog_core::MAX_TRANSACTION_BYTES;

use crate::budget::{Budget, Charge};
use crate::connection::TIMEOUT;
use crate::error::Denial;
use crate::pace::Pace;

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
    /// `None` between the messages of a stream, which may be idle for any time.
    pace: Option<Pace>,
    budget: Arc<Budget>,
    client: Arc<str>,
}

impl Messages {
    /// Reads `body` at the expense of `budget`. A refusal names `client`.
    pub fn new(body: Body, budget: Arc<Budget>, client: Arc<str>) -> Self {
        let pace = Some(Pace::new(TIMEOUT));
        Self { body: body.into_data_stream(), rest: Bytes::new(), pace, budget, client }
    }

    /// The whole body. If that is larger than a transaction may be, it is cut off one byte too long.
    pub async fn transaction(mut self) -> Result<Bytes, Denial> {
        let announced = self.body.size_hint().exact().unwrap_or(u64::MAX);
        let length = announced.min(MAX_TRANSACTION_BYTES as u64 + 1) as usize;
        let transaction = self.charged(length, self.room(length)?).await?;
        self.discard().await.map(|()| transaction)
    }

    /// Reads a body that is refused, and keeps none of it.
    pub async fn discard(mut self) -> Result<(), Denial> {
        let mut drained = 0;
        while drained < DRAINED_BYTES && self.has_more().await? {
            drained += std::mem::take(&mut self.rest).len();
        }
        Ok(())
    }

    /// The next gRPC message, which may have `limit` bytes. It is refused if its client has no room.
    pub async fn next(&mut self, limit: usize) -> Result<Option<Bytes>, Denial> {
        self.pace = None;
        if !self.has_more().await? {
            return Ok(None);
        }
        self.pace = Some(Pace::new(TIMEOUT));
        let length = self.length(limit).await?;
        self.message(length, self.room(length)?).await.map(Some)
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
            let frame = match &mut self.pace {
                Some(pace) => pace.next(&mut self.body).await,
                None => Ok(self.body.try_next().await),
            };
            let frame = frame.map_err(|stalled| Denial::Unavailable(stalled.to_string()))?;
            let frame = frame.map_err(|error| Denial::Invalid(error.to_string()))?;
            let Some(frame) = frame else { return Ok(false) };
            self.rest = frame;
        }
        Ok(true)
    }
}

fn invalid(why: &str) -> Denial {
    Denial::Invalid(why.into())
}
