//! Each answer to a download on a stream of its own, which is reset when the answer is withdrawn.
//!
//! The reset's code says how many bytes of the answer had used up credit. So the receiver can count
//! those that will never come, and both ends agree on the credit again.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use quinn::{Connection, ReadError, RecvStream, SendStream, VarInt};
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use crate::Event;
use crate::connection::read_exactly;
use crate::frame::Kind;
use crate::link::Link;
use crate::socket::Metered;

/// How many of the newest answers can still be reset.
const KEPT_STREAMS: usize = 32;

enum Command {
    Part(u64, Bytes),
    Finish(u64),
    Reset(u64),
    ResetAll,
}

/// The answers for one peer. It mirrors pacing's queue, so it is called under the pacer's lock.
#[derive(Default)]
pub(crate) struct Answers(Mutex<Option<(VecDeque<u64>, UnboundedSender<Command>)>>);

impl Answers {
    fn with(&self, call: impl FnOnce(&mut VecDeque<u64>) -> Option<Command>) {
        if let Some((tags, commands)) = &mut *self.0.lock()
            && let Some(command) = call(tags)
        {
            let _ = commands.send(command);
        }
    }

    pub fn add(&self, tag: u64) {
        self.with(|tags| {
            tags.push_back(tag);
            None
        });
    }

    pub fn send(&self, part: Bytes) {
        self.with(|tags| Some(Command::Part(*tags.front()?, part)));
    }

    pub fn finish(&self) {
        self.with(|tags| tags.pop_front().map(Command::Finish));
    }

    /// Resets every stream, and returns the tag of the answer whose rest must be withdrawn too.
    pub fn reset_all(&self) -> Option<u64> {
        let mut first = None;
        self.with(|tags| {
            first = tags.pop_front();
            Some(Command::ResetAll)
        });
        first
    }

    pub fn withdraw(&self, tag: u64) {
        self.with(|tags| {
            tags.retain(|it| *it != tag);
            Some(Command::Reset(tag))
        });
    }
}

/// Writes `link`'s answers until the connection fails. It takes commands from the call on.
pub(crate) fn write(link: &Link, connection: &Connection) -> impl Future<Output = io::Result<()>> {
    let (sender, mut commands) = unbounded_channel();
    *link.answers.0.lock() = Some((VecDeque::new(), sender));
    async move {
        let mut streams = BTreeMap::<u64, (SendStream, u32)>::new();
        while let Some(command) = commands.recv().await {
            match command {
                Command::Part(tag, part) => {
                    if !streams.contains_key(&tag) {
                        if streams.len() == KEPT_STREAMS {
                            streams.pop_first();
                        }
                        streams.insert(tag, (connection.open_uni().await?, 0));
                    }
                    let (stream, bytes) = streams.get_mut(&tag).expect("it was just opened");
                    let prefix = Kind::Part.prefix(&part).ok_or(io::ErrorKind::InvalidInput)?;
                    *bytes += part.len() as u32;
                    link.meter.bytes_sent.fetch_add(4 + part.len() as u64, Relaxed);
                    link.meter.messages_sent.fetch_add(1, Relaxed);
                    stream.write_all_chunks(&mut [Bytes::copy_from_slice(&prefix), part]).await?;
                }
                Command::Finish(tag) => _ = streams.get_mut(&tag).map(|it| it.0.finish()),
                Command::ResetAll => {
                    while let Some((_, (mut stream, bytes))) = streams.pop_first() {
                        let _ = stream.reset(VarInt::from_u32(bytes));
                    }
                }
                Command::Reset(tag) => {
                    if let Some((mut stream, bytes)) = streams.remove(&tag) {
                        let _ = stream.reset(VarInt::from_u32(bytes));
                    }
                }
            }
        }
        Ok(())
    }
}

/// Reads the peer's answers until the connection fails.
pub(crate) async fn read(link: &Arc<Link>, connection: &Connection) -> io::Result<()> {
    let mut readers = JoinSet::new();
    loop {
        let (stream, link) = (connection.accept_uni().await?, link.clone());
        while readers.try_join_next().is_some() {}
        readers.spawn(async move {
            let counted = AtomicUsize::new(0);
            let end = read_one(&link, stream, &counted).await.err();
            if let Some(Ok(ReadError::Reset(bytes))) = end.map(io::Error::downcast) {
                let rest = (bytes.into_inner() as usize).saturating_sub(counted.into_inner());
                link.pacer.with(|it, _| it.on_reset(link.peer, rest));
                link.pacer.wake();
            }
        });
    }
}

async fn read_one(link: &Link, stream: RecvStream, counted: &AtomicUsize) -> io::Result<()> {
    let Link { peer, channel, ref pacer, .. } = *link;
    let mut stream = Metered(stream, link.meter.clone());
    loop {
        let (_, length) = Kind::parse(stream.read_u32().await?);
        if length == 0 || length > link.limits.message_bytes {
            return Ok(());
        }
        let room = link.admit(length).await?;
        let count = |bytes, _| {
            counted.fetch_add(bytes, Relaxed);
            pacer.with(|it, now| it.on_part(now, peer, bytes));
        };
        let bytes = read_exactly(&mut stream, length, count).await?;
        link.meter.messages_received.fetch_add(1, Relaxed);
        link.inbox.push(Event::Message { peer, channel, bytes }, Some(room));
        pacer.wake();
    }
}
